package dev.unpick.core.coordinator;

import dev.unpick.core.control.Report;
import dev.unpick.core.flow.Callees;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The calls that a replay has added behind calls which have yet to run. No draft is final while
 * there is one. If a seal waits for them in vain, they are treated like an outage: the seal is
 * lifted, and what they cannot reach is published. Only the wait depends on these times.
 */
final class UnplacedCalls {
  private static final long PATIENCE_MICROS = 2_000_000;
  private static final long LONGEST_PAUSE_MICROS = 60_000_000;

  private final Reports reports;
  private final long epoch;

  /** For how long they have held up the present seal. */
  private long waitedMicros;

  private long observedAt;
  private long seenAt;
  private @Nullable Long stalledAt;

  /** New calls may keep coming, and only a seal ends that. So it is tried again after this. */
  private long pause = PATIENCE_MICROS;

  UnplacedCalls(Reports reports, long epoch) {
    this.reports = reports;
    this.epoch = epoch;
  }

  /** The handlers of all calls that may be in such lanes of some partitions. */
  static Callees inLanes(Reports reports, long epoch, List<Integer> partitions) {
    Callees all = Callees.NONE;
    for (int partition : partitions) {
      for (int source : sourcesAt(reports, partition, epoch)) {
        String service = reports.catalog().ofPartition(partition).name();
        all = all.plus(reports.callees(source).in(Set.of(service)));
      }
    }
    return all;
  }

  private static Set<Integer> sourcesAt(Reports reports, int partition, long epoch) {
    Report.Progress progress = reports.of(partition, epoch);
    return progress == null ? Set.of() : progress.unplacedFrom();
  }

  /** Call it in each step. */
  void observe(boolean sealed, long now) {
    if (!sealed && stalledAt == null) {
      waitedMicros = 0;
    } else if (holders().keySet().stream().anyMatch(it -> !reports.isSilent(it, now))) {
      waitedMicros += observedAt == 0 ? 0 : Math.abs(now - observedAt);
      seenAt = now;
    }
    observedAt = now;
    if (stalledAt == null && waitedMicros >= PATIENCE_MICROS) {
      stalledAt = now;
      pause = Math.min(2 * pause, LONGEST_PAUSE_MICROS);
    } else if (stalledAt != null
        && (Math.abs(now - stalledAt) >= pause || Math.abs(now - seenAt) >= PATIENCE_MICROS)) {
      stalledAt = null;
      waitedMicros = 0;
    }
  }

  boolean haveStalled() {
    return stalledAt != null;
  }

  Map<Integer, String> holders() {
    var holders = new TreeMap<Integer, String>();
    for (int partition : reports.partitions()) {
      if (!sourcesAt(reports, partition, epoch).isEmpty()) {
        holders.put(partition, "has a waiting call ahead of one that the repair adds");
      }
    }
    return holders;
  }
}
