package dev.unpick.core.repair;

import dev.unpick.core.control.Outage;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.reach.Exposure;
import dev.unpick.core.reach.HeldCells;
import dev.unpick.core.replay.Cursor;
import dev.unpick.core.replay.JobResources;
import dev.unpick.core.replay.JobStore;
import dev.unpick.core.replay.KeyView;
import dev.unpick.core.replay.PartialSwitch;
import dev.unpick.core.replay.Segment;
import dev.unpick.core.replay.Setting;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.HashSet;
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

  /** With more visits queued, a key is taken to need all its cells. */
  private static final int MOST_VISITS = 256;

  private final Parts parts;
  private final OpenKeys keys;
  private final RepairQueue queue;
  private final JobContexts contexts;
  private final Publisher publisher;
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
    if (outage == null || clearance == null || !contexts.trustsReads()) {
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
        : new SwitchJob(contexts.forJob(through), exposure, clearance, leases);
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

  /** Whether a queued visit has yet to pass a change of some cells on, or may add to it. */
  private boolean isStillNeeded(OpenKey key, Map<RowRef, Long> cells) {
    if (key.queue == null || key.queue.size() > MOST_VISITS) {
      return key.queue != null;
    }
    var guards = new HashSet<Long>();
    cells.forEach(
        (row, mask) -> {
          for (long rest = mask; rest != 0; rest &= rest - 1) {
            guards.add(Terms.guards(row, Cells.first(rest)));
          }
        });
    for (var queued : key.queue) {
      Revised action = parts.history().get(queued.item().position());
      Run run = action == null ? Run.CANCELLED : action.current();
      Map<RowRef, Long> needed = HeldCells.readBy(run.reads());
      run.writes().forEach(write -> HeldCells.add(needed, write.row(), write.setMask()));
      for (Cursor cursor : queued.item().visit().cursors()) {
        if (cursor.row() != null) {
          HeldCells.add(needed, cursor.row(), cursor.cells());
        } else if (guards.contains(cursor.term())) {
          return true;
        }
      }
      if (needed.entrySet().stream()
          .anyMatch(row -> (row.getValue() & cells.getOrDefault(row.getKey(), 0L)) != 0)) {
        return true;
      }
    }
    return false;
  }

  private final class SwitchJob implements Jobs.Job {
    private final Setting setting;
    private final Exposure exposure;
    private final Outage.Clearance clearance;
    private final List<Lease> leases;
    private final List<PartialSwitch> switches = new ArrayList<>();

    SwitchJob(Setting setting, Exposure exposure, Outage.Clearance clearance, List<Lease> leases) {
      this.setting = setting;
      this.exposure = exposure;
      this.clearance = clearance;
      this.leases = leases;
    }

    @Override
    public void run(JobStore store) {
      var resources = new JobResources(setting, store);
      var quota = Quota.ofBytes(Quota.PAGE_BYTES);
      Position order = Position.after(clearance.order());
      for (Lease lease : leases) {
        var view = new KeyView(resources, lease.open(store));
        if (!quota.isSpent()) {
          Position staged = lease.progress.stagedThrough();
          switches.add(
              new PartialSwitch(view, exposure, clearance.frontier(), order, staged, quota));
        }
      }
    }

    @Override
    public void merge(long now) {
      for (int index = 0; index < leases.size(); index++) {
        Lease lease = leases.get(index);
        if (index < switches.size()) {
          merge(lease, switches.get(index), now);
        }
        keys.takeBack(lease);
        queue.review(lease.key);
        publisher.review(lease.key);
      }
    }

    private void merge(Lease lease, PartialSwitch found, long now) {
      OpenKey key = lease.key;
      Segment segment = found.segment();
      boolean missed = found.leavesFreeParts();
      if (found.isWhole()) {
        missed = key.queue != null;
        if (!missed) {
          publisher.switchNow(key);
        }
      } else if (segment != null) {
        lease.draft = null;
        if (isStillNeeded(key, found.cells())) {
          missed = true;
        } else {
          publisher.switchPart(key, found, setting, now);
        }
      }
      if (missed) {
        Map<RowRef, Long> free = found.freeCells();
        missed(key, row -> free.getOrDefault(row, 0L), found.work(), clearance);
      } else {
        progressOf(key).done(key.status, found.work(), parts.clock().read());
      }
    }
  }
}
