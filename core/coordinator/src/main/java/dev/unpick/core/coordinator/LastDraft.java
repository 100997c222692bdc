package dev.unpick.core.coordinator;

import dev.unpick.core.control.Digests;
import dev.unpick.model.api.RepairView;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a plan's next draft is compared with.
 *
 * @param published {@link CoordinatorState#publishedHash} then
 * @param through the clock value up to which it was whole
 * @param lagging the partitions whose sums end earlier, and where
 * @param drift stands for all that other repairs have changed in the plan
 * @param partial null unless absent partitions kept it from being whole
 */
record LastDraft(
    long epoch,
    RepairView.Draft counts,
    long published,
    long through,
    Map<Integer, Long> lagging,
    long hash,
    int drift,
    @Nullable Partial partial) {
  /** The next whole draft is compared with the last, if any, so that an outage changes no plan. */
  record Partial(@Nullable LastDraft lastWhole) {}

  /** A plan is drafted up to a clock value, with these sums by partition. */
  static LastDraft of(
      Repair plan,
      RepairView.Draft counts,
      long published,
      long through,
      boolean whole,
      Map<Integer, Digests> digests) {
    var lagging = new TreeMap<Integer, Long>();
    long hash = 0;
    long compared = 0;
    for (var own : digests.entrySet()) {
      Digests.Sum sum = own.getValue().upTo(through);
      if (sum.through() < through) {
        lagging.put(own.getKey(), sum.through());
      }
      hash += sum.hash();
      compared += own.getValue().compared().hash();
    }
    LastDraft lastWhole = plan.lastDraft == null ? null : plan.lastDraft.lastWhole();
    LastDraft last = whole && lastWhole != null ? lastWhole : plan.lastDraft;
    int drift = last == null ? 0 : last.driftOf(plan.epoch(), counts, published, compared);
    if (!whole
        && lastWhole != null
        && drift == lastWhole.drift
        && counts.after() != lastWhole.counts.after()) {
      drift = ~drift; // What was shown of the absent partitions may have changed.
    }
    return new LastDraft(
        plan.epoch(),
        counts,
        published,
        through,
        lagging,
        hash,
        drift,
        whole ? null : new Partial(lastWhole));
  }

  private @Nullable LastDraft lastWhole() {
    return partial == null ? this : partial.lastWhole;
  }

  /** Whether it is of the same attempt as another, and as whole. */
  boolean continues(@Nullable LastDraft other) {
    return other != null && epoch == other.epoch && (partial == null) == (other.partial == null);
  }

  private int driftOf(long nextEpoch, RepairView.Draft next, long publishedNow, long nextHash) {
    // The lower halves stand for the runs alone, which then end up the same.
    boolean othersOnlyDidPartOfIt =
        (int) (nextHash + publishedNow) == (int) (hash + published) && !next.exceeds(counts);
    return nextEpoch == epoch || next.after() == counts.after() || othersOnlyDidPartOfIt
        ? drift
        : drift ^ Long.hashCode(nextHash ^ hash);
  }

  long throughIn(int partition) {
    return lagging.getOrDefault(partition, through);
  }
}
