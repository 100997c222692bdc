package dev.unpick.lab.simulate;

import dev.unpick.core.outbox.EffectViews.Pause;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Netting, reviews, corrections and follow-ups get further while restarts and orders go on. What
 * waits for one of them at the start of a long stretch no longer does at its end.
 *
 * <p>A search may need a turn for each hop, so one that goes on through the stretch is given its
 * time. A posting or a look-up needs two services up together, and so may hold corrections back.
 */
final class WorkAfterRepairsGoesOn {
  /** So many of a partition's follow-ups had been asked for. */
  private record Asked(Group partition, long followUps) {}

  private final MemoryCluster cluster;
  private final Repairs repairs;
  private final ReviewsEnd reviews;

  WorkAfterRepairsGoesOn(MemoryCluster cluster, Repairs repairs, ReviewsEnd reviews) {
    this.cluster = cluster;
    this.repairs = repairs;
    this.reviews = reviews;
  }

  /**
   * The stretch runs until the test that it is given holds, or for a dozen restarts of services.
   */
  void watch(Consumer<BooleanSupplier> stretch) {
    long start = cluster.timeline().now();
    var paused = new ArrayList<>(pauses());
    var asked = new ArrayList<Asked>();
    cluster
        .partitions()
        .forEach(it -> asked.add(new Asked(it, count(it, Tables.Meta.FOLLOW_UPS_MADE))));

    stretch.accept(
        () -> {
          paused.retainAll(pauses());
          asked.removeIf(it -> count(it.partition, Tables.Meta.FOLLOW_UPS_TAKEN) >= it.followUps);
          return paused.isEmpty() && asked.isEmpty();
        });

    long third = (cluster.timeline().now() - start) / 3;
    boolean isSearching = reviews.longestSince(start) >= third;
    boolean isQueued = repairs.all().stream().anyMatch(it -> isSlow(it, start, third));
    boolean lacksResults = outboxes().stream().anyMatch(it -> it.views().awaitsResults());
    paused.removeIf(
        it ->
            switch (it.reason()) {
              case NETTING -> false;
              case REVIEW -> isSearching;
              case RESULTS -> isSearching || isQueued || lacksResults;
            });
    if (!paused.isEmpty() || (!asked.isEmpty() && !isQueued)) {
      throw new Violation(
          WorkAfterRepairsGoesOn.class,
          "Still waiting since %d: %s %s%s".formatted(start, paused, asked, repairs));
    }
  }

  /** A follow-up may be behind such a repair, be one, or spare such a plan. */
  private boolean isSlow(Repairs.Life repair, long start, long micros) {
    long end = repair.isOpen() ? cluster.timeline().now() : repair.doneAt;
    return repair.view.state() != RepairView.State.DISCARDED
        && end != Repairs.NEVER
        && end - Math.max(start, repair.createdAt) >= micros;
  }

  private List<Pause> pauses() {
    return outboxes().stream().flatMap(outbox -> outbox.views().pauses().stream()).toList();
  }

  private List<Outbox> outboxes() {
    return cluster.partitions().stream()
        .map(group -> Outbox.reading(group.store(), cluster.catalog(), group.number()))
        .toList();
  }

  private static long count(Group partition, char register) {
    byte[] stored = partition.store().get(Spaces.META, new byte[] {(byte) register});
    return stored == null ? 0 : Codec.NUMBER.decode(stored);
  }
}
