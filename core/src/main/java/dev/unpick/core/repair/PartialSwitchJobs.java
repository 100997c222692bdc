package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.history.Terms;
import dev.unpick.core.reach.Exposure;
import dev.unpick.core.reach.HeldCells;
import dev.unpick.core.replay.Cursor;
import dev.unpick.core.replay.JobResources;
import dev.unpick.core.replay.JobStore;
import dev.unpick.core.replay.KeyView;
import dev.unpick.core.replay.PartialSwitch;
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

/** Makes the jobs that switch the final parts of some keys. */
record PartialSwitchJobs(History history, OpenKeys keys, RepairQueue queue, Publisher publisher) {
  /** With more visits queued, a key is taken to need all its cells. */
  private static final int MOST_VISITS = 256;

  /** What has come of a look at a key. */
  enum Outcome {
    /** All that is left is held, or is about to switch whole. */
    DONE,
    /** Some free parts have switched, and others are left. */
    ADVANCED,
    /** Its free parts wait for a seal, for the frontier or for a visit. */
    MISSED
  }

  interface Listener {
    /** The work is how many actions had to be loaded. */
    void lookedAt(OpenKey key, Outcome outcome, int work);
  }

  /** See {@link PartialSwitch}. Without a seal, it only looks. */
  Jobs.Job job(
      List<Lease> leases,
      Setting setting,
      Exposure exposure,
      Position frontier,
      Position order,
      boolean sealed,
      Listener listener) {
    var switches = new ArrayList<PartialSwitch>();
    return new Jobs.Job() {
      @Override
      public void run(JobStore store) {
        var resources = new JobResources(setting, store);
        var quota = Quota.ofBytes(Quota.PAGE_BYTES);
        for (Lease lease : leases) {
          var view = new KeyView(resources, lease.open(store));
          if (!quota.isSpent()) {
            Position staged = lease.progress.stagedThrough();
            switches.add(new PartialSwitch(view, exposure, frontier, order, staged, quota));
          }
        }
      }

      @Override
      public void merge(long now) {
        for (int index = 0; index < leases.size(); index++) {
          Lease lease = leases.get(index);
          if (index < switches.size()) {
            PartialSwitch found = switches.get(index);
            lease.draft = found.segment() == null ? lease.draft : null;
            Outcome outcome = sealed ? switchAll(lease.key, found, setting, now) : look(found);
            listener.lookedAt(lease.key, outcome, found.work());
          }
          keys.takeBack(lease);
          queue.review(lease.key);
          publisher.review(lease.key);
        }
      }
    };
  }

  private static Outcome look(PartialSwitch found) {
    return found.isWhole() || found.segment() != null || found.leavesFreeParts()
        ? Outcome.MISSED
        : Outcome.DONE;
  }

  Outcome switchWhole(OpenKey key) {
    if (key.queue != null) {
      return Outcome.MISSED;
    }
    publisher.switchNow(key);
    return Outcome.DONE;
  }

  private Outcome switchAll(OpenKey key, PartialSwitch found, Setting setting, long now) {
    if (found.isWhole()) {
      return switchWhole(key);
    }
    if (found.segment() == null || isStillNeeded(key, found.cells())) {
      return look(found);
    }
    publisher.switchPart(key, found, setting, now);
    return found.leavesFreeParts() ? Outcome.ADVANCED : Outcome.DONE;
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
      Revised action = history.get(queued.item().position());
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
}
