package dev.unpick.core.dependents;

import dev.unpick.core.review.Review;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Lead;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Revised;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The effects that one review has reached in this partition. They outlast its search. */
final class Findings {
  static final Codec<List<Finding>> PAGE =
      new Codec<>(
          (out, page) -> out.list(page, Finding::write),
          in ->
              in.list(
                  i -> new Finding(i.position(), i.text(), i.fixed(), SearchCodec.readSource(i))));

  record PageKey(long link, int page) {
    byte[] toBytes() {
      return new Encoder().fixed(link).count(page).toBytes();
    }
  }

  record Finding(Position action, String effect, long addressee, Lead.Source source) {
    private static void write(Encoder out, Finding it) {
      SearchCodec.writeSource(
          out.position(it.action).text(it.effect).fixed(it.addressee), it.source);
    }
  }

  private final int partition;
  private final long link;
  private final StateTable<PageKey, List<Finding>> pages;
  private final Map<Position, Lead.Source> actions = new HashMap<>();
  private final Map<Long, Lead.Source> addressees = new HashMap<>();
  private final Map<Long, Set<EffectId>> tellingOfLeft = new HashMap<>();
  private List<Finding> unstored = new ArrayList<>();
  private int pageCount;

  /** Reads what earlier leaders have found. */
  Findings(int partition, long link, StateTable<PageKey, List<Finding>> pages) {
    this.partition = partition;
    this.link = link;
    this.pages = pages;
    for (List<Finding> page; (page = pages.read(new PageKey(link, pageCount))) != null; ) {
      page.forEach(this::keep);
      pageCount++;
    }
  }

  void add(Revised action, Lead.Source source) {
    Position position = action.action().position();
    DependentSearch.effectsOf(action)
        .map(
            it -> new Finding(position, it.name(), Review.digestOf(Review.addresseeOf(it)), source))
        .distinct()
        .forEach(
            finding -> {
              keep(finding);
              unstored.add(finding);
            });
  }

  private void keep(Finding finding) {
    // Nobody is asked about a message while another step may still change the answer.
    actions.merge(finding.action, finding.source, (first, next) -> first.left() ? next : first);
    if (finding.source.left()) {
      tellingOfLeft
          .computeIfAbsent(finding.addressee, _ -> new LinkedHashSet<>())
          .add(new EffectId(new ActionId(partition, finding.action), finding.effect));
    } else {
      addressees.putIfAbsent(finding.addressee, finding.source);
    }
  }

  /** Makes the new ones part of the open batch. */
  void store() {
    if (!unstored.isEmpty()) {
      pages.put(new PageKey(link, pageCount++), unstored);
      unstored = new ArrayList<>();
    }
  }

  void delete() {
    for (int page = 0; page < pageCount; page++) {
      pages.put(new PageKey(link, page), null);
    }
  }

  Review asOf(ReviewMessage.Outcome outcome) {
    return new Review(
        outcome.scope().epoch(),
        List.copyOf(outcome.scope().stoppable().keySet()),
        outcome.extent(),
        actions,
        addressees,
        tellingOfLeft);
  }
}
