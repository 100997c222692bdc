package dev.unpick.core.repair;

import dev.unpick.core.replay.JobResources;
import dev.unpick.core.replay.JobStore;
import dev.unpick.core.replay.ReadAhead;
import dev.unpick.core.replay.Setting;
import dev.unpick.core.replay.Spill;
import dev.unpick.core.state.PendingLog;
import dev.unpick.model.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * While one large key bounds a partition, spare workers {@link ReadAhead read ahead} for its next
 * job.
 */
final class ReadingAhead {
  private static final int MOST_JOBS = 2;

  private final JobContexts contexts;
  private final Tallies tallies;

  /** Null unless such a key has a job. */
  private @Nullable OpenKey key;

  private int visitsPerJob;
  private Position readThrough = Position.START;
  private int jobs;

  ReadingAhead(JobContexts contexts, Tallies tallies) {
    this.contexts = contexts;
    this.tallies = tallies;
  }

  /** A key has been given a job of its own, with up to a number of visits. */
  void follow(OpenKey hot, int visits) {
    key = hot;
    visitsPerJob = visits;
  }

  Jobs.@Nullable Job next(long through) {
    key = key != null && key.busy ? key : null;
    if (key == null || key.spill == null || key.queue == null || jobs == MOST_JOBS) {
      return null;
    }
    int from = RepairQueue.countThrough(key, readThrough);
    // The key has gone back, so far that its reads have been forgotten.
    from = from > 2 * visitsPerJob ? 0 : from;
    int to = from + visitsPerJob / MOST_JOBS;
    if (from >= visitsPerJob || to == from || to > key.queue.size()) {
      return null;
    }
    var visits = key.queue.subList(from, to).stream().map(PendingLog.Entry::item).toList();
    readThrough = visits.getLast().position();
    jobs++;
    return new ReadAheadJob(contexts.forJob(through), key.spill, visits);
  }

  private final class ReadAheadJob implements Jobs.Job {
    private final Setting setting;
    private final Spill spill;
    private final List<RepairQueue.Queued> visits;
    private long executions;

    ReadAheadJob(Setting setting, Spill spill, List<RepairQueue.Queued> visits) {
      this.setting = setting;
      this.spill = spill;
      this.visits = visits;
    }

    @Override
    public void run(JobStore store) {
      var bench = new JobResources(setting, store);
      var ahead = new ReadAhead(bench, spill);
      for (int index = 0; index < visits.size() && !bench.isSpent(); index++) {
        ahead.of(visits.get(index).position(), visits.get(index).visit());
      }
      executions = bench.executions();
    }

    @Override
    public void merge(long now) {
      jobs--;
      tallies.countExecutions(executions);
    }
  }
}
