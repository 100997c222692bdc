package dev.unpick.core.dependents;

import dev.unpick.core.control.Version;
import dev.unpick.core.outbox.Holds;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.review.Review;
import dev.unpick.core.review.ReviewMessage.Outcome;
import dev.unpick.core.review.ReviewScope;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Stores the reviews that the outbox goes by, so that a new leader needs no other. */
final class Outcomes {
  private record Stored(List<Outcome> outcomes) {}

  private record InUse(Outcome outcome, Review review) {
    Review.Kind kind() {
      return ReviewScope.kindOf(outcome.scope().link());
    }
  }

  private final int partition;
  private final Holds holds;
  private final Register<Stored> stored;
  private final StateTable<Findings.PageKey, List<Findings.Finding>> pages;

  /** Oldest first. */
  private final List<InUse> inUse = new ArrayList<>();

  /** By review, for those in use and those that are being searched. */
  private final Map<Long, Findings> findings = new TreeMap<>();

  private final Set<Long> searched = new HashSet<>();

  Outcomes(Parts parts, Holds holds) {
    partition = parts.id();
    this.holds = holds;
    pages =
        parts
            .staging()
            .table(
                Spaces.POSTINGS,
                Tables.Postings.REVIEW_FINDINGS,
                Findings.PageKey::toBytes,
                Findings.PAGE);
    stored =
        parts
            .staging()
            .register(
                Spaces.POSTINGS,
                Tables.Postings.REVIEW_OUTCOMES,
                Codec.json(Stored.class),
                new Stored(List.of()));
    stored.get().outcomes.forEach(this::add);
    // Which review of decisions a message goes by depends on the latest review of steps.
    inUse.stream()
        .sorted(Comparator.comparing(it -> it.kind() == Review.Kind.DECISIONS))
        .forEach(it -> holds.reviewed(it.kind(), it.review));
  }

  private InUse add(Outcome outcome) {
    inUse.add(new InUse(outcome, findingsOf(outcome.scope().link()).asOf(outcome)));
    return inUse.getLast();
  }

  private Findings findingsOf(long link) {
    return findings.computeIfAbsent(link, _ -> new Findings(partition, link, pages));
  }

  /** Where a search puts what it finds, until it is {@link #closed}. */
  Findings opened(long link) {
    searched.add(link);
    return findingsOf(link);
  }

  void closed(long link) {
    searched.remove(link);
    deleteUnused();
  }

  Version last(Review.Kind kind) {
    for (InUse each : inUse.reversed()) {
      if (each.kind() == kind) {
        return each.outcome.id();
      }
    }
    return Version.NONE;
  }

  /** Has the outbox go by a review. One that has not come here has found nothing here. */
  void take(Outcome outcome) {
    InUse added = add(outcome);
    holds.reviewed(added.kind(), added.review);
    inUse.removeIf(it -> !holds.goesBy(it.review));
    save();
  }

  void forgetAll() {
    holds.forgetReviews();
    inUse.clear();
    save();
  }

  private void save() {
    stored.set(new Stored(inUse.stream().map(InUse::outcome).toList()));
    deleteUnused();
  }

  private void deleteUnused() {
    for (var each = findings.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Long, Findings> entry = each.next();
      long link = entry.getKey();
      if (!searched.contains(link)
          && inUse.stream().noneMatch(it -> it.outcome.scope().link() == link)) {
        entry.getValue().delete();
        each.remove();
      }
    }
  }
}
