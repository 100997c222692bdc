package dev.unpick.core.repair;

import dev.unpick.core.control.Outage;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.reach.Exposure;
import dev.unpick.core.replay.PartialSwitch;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * During an outage, switches the keys and the parts of keys that no absent partition can change.
 * None of its state is stored: a new leader, like a new round, looks at every key again.
 */
final class PartialPublisher {
  private static final int ITEMS_PER_SLICE_STEP = 16;

  /** How near the clock the present partitions' frontier must be for cells to be fenced. */
  private static final long NEAR_MICROS = 300_000;

  private final Parts parts;
  private final OpenKeys keys;
  private final RepairQueue queue;
  private final JobContexts contexts;
  private final Publisher publisher;
  private final PartialSwitchJobs switches;
  private @Nullable Outage outage;

  /** Null until the round has had a clearance. */
  private @Nullable PositionQueue<OpenKey> due;

  PartialPublisher(
      Parts parts, OpenKeys keys, RepairQueue queue, JobContexts contexts, Publisher publisher) {
    this.parts = parts;
    this.keys = keys;
    this.queue = queue;
    this.contexts = contexts;
    this.publisher = publisher;
    switches = new PartialSwitchJobs(parts.history(), keys, queue, publisher);
  }

  @Nullable Outage outage() {
    return outage;
  }

  /** Returns whether a round has begun or ended. */
  boolean follow(@Nullable Outage next) {
    boolean same = outage == null ? next == null : next != null && next.round() == outage.round();
    outage = next;
    due = same ? due : null;
    return !same;
  }

  /** Call it whenever a key with a draft is free for another job. */
  void review(OpenKey key) {
    if (due == null || outage == null || key.status == null) {
      return;
    }
    if (key.partial == null || key.partial.round != outage.round()) {
      key.partial = new PartialProgress(outage.round());
    }
    if (!key.partial.isDone(key.status)) {
      key.partial.changed(key.status);
    }
    if (key.partial.dueAt != null && !key.partial.queued) {
      key.partial.queued = true;
      due.add(key.partial.dueAt, key);
    }
  }

  /** The floor is the frontier of all partitions. */
  Jobs.@Nullable Job next(long through, Position floor) {
    Outage.Clearance clearance = outage == null ? null : outage.clearance();
    // Release 0.5.0 did not learn all that its drafts wait for.
    if (outage == null || clearance == null || !contexts.trustsReads() || !queue.used().isWhole()) {
      return null;
    }
    if (due == null) {
      due = new PositionQueue<>();
      keys.beginRound();
      keys.all().forEach(this::review);
    }
    int items = ITEMS_PER_SLICE_STEP * parts.settings().sliceSteps();
    if (!hasDue(due, clearance.frontier(), items / 2)) {
      return null;
    }
    var exposure =
        new Exposure(
            parts.catalog(),
            parts.service().name(),
            parts.flows().since(outage.since()),
            outage.absent(),
            clearance.reach(),
            Position.max(floor, Position.before(outage.since())));
    var leases = new ArrayList<Lease>();
    for (int expected = 0; expected < items && hasDue(due, clearance.frontier(), 1); ) {
      OpenKey key = due.removeFirst();
      progressOf(key).queued = false;
      if (key.status == null || key.busy || key.progress.switching() || !keys.isSettled(key)) {
        continue;
      }
      expected += key.spill != null ? items : Math.max(2, key.draftSize);
      if (!exposure.isNone()) {
        leases.add(keys.lend(key, through));
        queue.review(key);
      } else if (key.queue == null && key.status.last().isBefore(clearance.frontier())) {
        progressOf(key).done(key.status, 0, 0);
        publisher.switchNow(key);
      } else {
        missed(key, _ -> Cells.ALL, 0, clearance);
        review(key);
      }
    }
    return leases.isEmpty()
        ? null
        : switches.job(
            leases,
            contexts.forJob(through),
            exposure,
            clearance.frontier(),
            Position.after(clearance.order()),
            (key, found, missed) -> lookedAt(key, found, missed, clearance));
  }

  /**
   * Loads stored keys only until one is due. Any others could be stored again before their turn,
   * and the pass would start over for ever.
   */
  private boolean hasDue(PositionQueue<OpenKey> waiting, Position frontier, int mostLoads) {
    for (int loads = 0; loads < mostLoads && !waiting.hasAnyBefore(frontier); loads++) {
      List<OpenKey> loaded = keys.loadCleared(frontier, 1);
      if (loaded.isEmpty()) {
        break;
      }
      publisher.place(loaded.getFirst());
    }
    return waiting.hasAnyBefore(frontier);
  }

  private static PartialProgress progressOf(OpenKey key) {
    return Objects.requireNonNull(key.partial);
  }

  private void missed(
      OpenKey key, ToLongFunction<RowRef> cells, int work, Outage.Clearance clearance) {
    long clock = parts.clock().read();
    progressOf(key).missed(cells, work, clock, clock - clearance.frontier().clock() < NEAR_MICROS);
  }

  private void lookedAt(
      OpenKey key, PartialSwitch found, boolean missed, Outage.Clearance clearance) {
    if (missed) {
      Map<RowRef, Long> free = found.freeCells();
      missed(key, row -> free.getOrDefault(row, 0L), found.work(), clearance);
    } else {
      progressOf(key).done(key.status, found.work(), parts.clock().read());
    }
  }
}
