package dev.unpick.core.coordinator;

import dev.unpick.core.control.Lineage;
import dev.unpick.core.control.Report;
import dev.unpick.core.control.Tenures;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Post;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Lets a partition's reports in, and lets it obey this leader, only if all that it has from the
 * coordinator is in this history. Otherwise a resume or a restore has lost some, and what the
 * partition has is taken over first.
 *
 * <p>A leader that has been replaced finds partitions ahead too. It commits nothing.
 */
final class Vetting {
  private final Docket docket;
  private final Post post;
  private final Tenures tenures;
  private final LostRevocations lostRevocations;
  private final Shelf<Integer, Long> setbacks;
  private final Map<Integer, Lineage.Stamp> vetted = new HashMap<>();
  private final Map<Integer, Survey> surveys = new HashMap<>();

  /** A partition's latest word, and its revocation log as far as that has been read. */
  private record Survey(Report report, Lineage.Footing footing, LostRevocations.Reading log) {}

  Vetting(Staging staging, Docket docket, Post post, long term, long now) {
    this.docket = docket;
    this.post = post;
    tenures = new Tenures(staging, Spaces.CONTROL, term, docket.books().lastEpoch, now);
    setbacks = staging.shelf(Spaces.CONTROL, '^', id -> Keys.of(id.longValue()), Codec.NUMBER);
    lostRevocations = new LostRevocations(staging, docket.revocations());
  }

  Lineage.Mandate mandateFor(int partition) {
    return new Lineage.Mandate(tenures.stamp(docket.books().lastRepair), vetted.get(partition));
  }

  boolean admit(int partition, Report report, Lineage.Footing footing) {
    if (!isAhead(footing) && lostRevocations.knows(footing.digest())) {
      vetted.put(partition, footing.obeyed());
      heedSetback(partition, footing.lastSetback());
      return true;
    }
    Survey last = surveys.get(partition);
    LostRevocations.Reading log =
        last != null && last.footing.digest() == footing.digest()
            ? last.log
            : lostRevocations.new Reading();
    surveys.put(partition, new Survey(report, footing, log));
    ask(partition, footing, log);
    return false;
  }

  /** Drafts may rest on repair messages that the partition has lost. */
  private void heedSetback(int partition, long setback) {
    if (setback > 0 && setback > Objects.requireNonNullElse(setbacks.get(partition), 0L)) {
      setbacks.put(partition, setback);
      docket.open().stream()
          .filter(repair -> repair.order == 0 || repair.unpublished)
          .forEach(repair -> LostOrders.redraft(docket, repair));
    }
  }

  /** The numbers count too, since a store of value format 2 has no stamp. */
  private boolean isAhead(Lineage.Footing footing) {
    return !tenures.includes(footing.obeyed())
        || footing.standing().lastEpoch() > docket.books().lastEpoch
        || footing.standing().lastDone() > docket.books().lastDone;
  }

  private void ask(int partition, Lineage.Footing footing, LostRevocations.Reading log) {
    var question = new Lineage.Recall(footing.digest(), log.version(), List.of());
    post.send(partition, new Frame.Recall(Lineage.Recall.CODEC.encode(question)));
  }

  void take(int partition, Lineage.Recall page, long now) {
    Survey survey = surveys.get(partition);
    if (survey == null
        || survey.footing.digest() != page.digest()
        || survey.log.version() != page.after()) {
      return;
    }
    page.changes().forEach(survey.log::take);
    if (survey.log.version() < survey.report.blockVersion()) {
      ask(partition, survey.footing, survey.log);
      return;
    }
    surveys.remove(partition);
    var lost = new LostOrders(docket, survey.report, survey.footing, now);
    if (isAhead(survey.footing)) {
      lost.takeOverNumbers(partition, tenures.sharedEpochs(survey.footing.obeyed()));
      tenures.adopt(survey.footing.obeyed());
    }
    lost.takeOverRevocations(survey.log.merge(survey.footing.digest()));
  }
}
