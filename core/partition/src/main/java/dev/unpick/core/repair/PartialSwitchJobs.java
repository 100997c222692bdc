package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.reach.Exposure;
import dev.unpick.core.replay.JobResources;
import dev.unpick.core.replay.JobStore;
import dev.unpick.core.replay.KeyView;
import dev.unpick.core.replay.PartialSwitch;
import dev.unpick.core.replay.Setting;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import java.util.ArrayList;
import java.util.List;

/** Makes the jobs that switch the final parts of some keys. */
record PartialSwitchJobs(History history, OpenKeys keys, RepairQueue queue, Publisher publisher) {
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

  private boolean mayHaveVisits(OpenKey key) {
    return key.queue != null || queue.hasFarVisits();
  }

  Outcome switchWhole(OpenKey key) {
    if (mayHaveVisits(key)) {
      return Outcome.MISSED;
    }
    publisher.switchNow(key);
    return Outcome.DONE;
  }

  private Outcome switchAll(OpenKey key, PartialSwitch found, Setting setting, long now) {
    if (found.isWhole() || found.segment() != null) {
      publisher.partial().guard().hold(key.name, found.heldFields());
    }
    if (found.isWhole()) {
      return switchWhole(key);
    }
    if (found.segment() == null || mayHaveVisits(key)) {
      return look(found);
    }
    publisher.switchPart(key, found, setting, now);
    return found.leavesFreeParts() ? Outcome.ADVANCED : Outcome.DONE;
  }
}
