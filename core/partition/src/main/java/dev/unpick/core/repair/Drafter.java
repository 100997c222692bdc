package dev.unpick.core.repair;

import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.Cursor;
import dev.unpick.core.replay.Finding;
import dev.unpick.core.replay.JobResources;
import dev.unpick.core.replay.JobStore;
import dev.unpick.core.replay.KeyDraft;
import dev.unpick.core.replay.KeyReplay;
import dev.unpick.core.replay.Segment;
import dev.unpick.core.replay.Setting;
import dev.unpick.core.replay.Spill;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gives the queue's first keys to jobs, and takes in what those have drafted. */
final class Drafter {
  /** For each step of a slice, how many queued visits a job takes, and how many it makes in all. */
  private static final int TAKEN_PER_STEP = 8;

  private static final int VISITS_PER_STEP = 16;

  /** A key that has had so many in one job is hot. */
  private static final int HOT_PER_STEP = 2;

  private final Parts parts;
  private final long epoch;
  private final OpenKeys keys;
  private final RepairQueue queue;
  private final JobContexts contexts;
  private final Findings findings;
  private final Publisher publisher;
  private final Seal seal;
  private final ReadingAhead ahead;

  Drafter(
      Parts parts,
      long epoch,
      OpenKeys keys,
      RepairQueue queue,
      JobContexts contexts,
      Findings findings,
      Publisher publisher,
      Seal seal,
      Tallies tallies) {
    ahead = new ReadingAhead(contexts, tallies);
    this.parts = parts;
    this.epoch = epoch;
    this.keys = keys;
    this.queue = queue;
    this.contexts = contexts;
    this.findings = findings;
    this.publisher = publisher;
    this.seal = seal;
  }

  /**
   * A job for at most a number of the visits before a position, if any can be made now.
   *
   * @param safe see {@link Scouting#safeUpTo}
   */
  Jobs.@Nullable Job next(Position end, int most, long through, Position frontier, Position safe) {
    Position far = queue.refill(publisher::review);
    Position bound = Position.min(Position.min(end, far), Position.after(through));
    int steps = parts.settings().sliceSteps();
    var quota = Quota.page(Math.min(TAKEN_PER_STEP * steps, most));
    int visits = Math.min(VISITS_PER_STEP * steps, most);
    var taken = new ArrayList<RepairQueue.Taken>();
    for (OpenKey key; !quota.isSpent() && (key = queue.first(through)) != null; ) {
      Position first = Objects.requireNonNull(key.readyAt);
      // In release 0.5.0, an overtaker could have a published call offered its own input again.
      if (first.isBefore(frontier) && queue.used().isWhole()) {
        throw new IllegalStateException(first + " is queued below the frontier " + frontier);
      }
      if (!first.isBefore(bound)) {
        break;
      }
      if (key.hot && taken.isEmpty() && first.equals(queue.lowMark())) {
        // It bounds the repair, so it shares its job with no other key.
        var alone = List.of(queue.take(key, bound, Quota.page(visits), through));
        ahead.follow(key, VISITS_PER_STEP * steps);
        return new DraftJob(contexts.forJob(through), alone, visits, true, safe);
      }
      taken.add(queue.take(key, bound, quota, through));
    }

    return taken.isEmpty()
        ? null
        : new DraftJob(contexts.forJob(through), taken, visits, false, safe);
  }

  /** For a worker that has nothing else to do. */
  Jobs.@Nullable Job nextReadAhead(long through) {
    return ahead.next(through);
  }

  private final class DraftJob implements Jobs.Job {
    private final Setting setting;
    private final List<RepairQueue.Taken> taken;
    private final int visits;
    private final boolean first;
    private final Position safe;
    private final List<Outcome> outcomes = new ArrayList<>();
    private @Nullable JobResources bench;
    private int visited;
    private boolean handedBack;

    /**
     * @param findingsEnd a key's findings are those of the job up to this index
     * @param visits those that are left
     */
    private record Outcome(
        @Nullable Segment segment,
        Spill.@Nullable Written spill,
        int findingsEnd,
        int made,
        Map<Position, Visit> visits,
        List<Cursor.RanOut> ranOut) {}

    DraftJob(
        Setting setting, List<RepairQueue.Taken> taken, int visits, boolean first, Position safe) {
      this.safe = safe;
      this.first = first;
      this.setting = setting;
      this.taken = taken;
      this.visits = visits;
    }

    /** A seal refuses writes everywhere until this is drafted, and lets no more work join. */
    @Override
    public boolean isUrgent() {
      return seal.isPending() || publisher.partial().seal().covers(null);
    }

    @Override
    public boolean isFirst() {
      return first;
    }

    @Override
    public void run(JobStore store) {
      bench = new JobResources(setting, store);
      int spare = visits - given();
      for (RepairQueue.Taken each : taken) {
        TreeMap<Position, Visit> left = each.visits();
        Lease lease = each.lease();
        KeyDraft draft = lease.open(store);
        draft.scans.settle(safe);
        var replay = new KeyReplay(bench, draft, left);
        boolean fresh = !bench.isSpent();
        int made = replay.run(each.end(), spare + each.entries().size());
        spare += each.entries().size() - made;
        visited += made;
        lease.pinned = fresh && bench.isSpent();
        Segment segment = replay.segment(lease.progress.stagedThrough());
        // A visit that keeps being paused must not lose what it has found so far.
        Spill.Written spill =
            made > 0 && draft.weight() > lease.mostBytes && !draft.holdsSpill()
                ? draft.spill(bench, lease.progress.stagedThrough())
                : null;
        if (spill != null && (!first || left.isEmpty())) {
          draft.letGo();
        }
        if (left.isEmpty()) {
          lease.shed();
        }
        outcomes.add(
            new Outcome(
                segment,
                spill,
                bench.findings().size(),
                made,
                left.isEmpty() ? Map.of() : left,
                replay.ranOut()));
      }
      store.keepReads();
      findings.prefetch(bench.findings(), store);
    }

    /** A hot key's next job can then run while this one's findings are taken. */
    @Override
    public boolean handBack() {
      OpenKey key = taken.getFirst().lease().key;
      Outcome outcome = outcomes.getFirst();
      if (!first
          || (key.queue == null && outcome.visits.isEmpty())
          || done().findings().stream().anyMatch(DraftJob::isNeededByNextJob)) {
        return false;
      }
      beginMerge();
      Staging staging = parts.staging();
      for (Finding finding : done().findings()) {
        if (finding instanceof Finding.Drafted draft && draft.postings().length > 0) {
          key.indexed(draft.action().position(), staging.openBatch(), staging.committedBatch());
        }
      }
      keep(taken.getFirst(), outcome);
      release(taken.getFirst(), outcome);
      handedBack = true;
      return true;
    }

    private static boolean isNeededByNextJob(Finding finding) {
      return finding instanceof Finding.NeedsSerials || finding instanceof Finding.WroteText;
    }

    private int given() {
      return taken.stream().mapToInt(each -> each.entries().size()).sum();
    }

    private JobResources done() {
      return Objects.requireNonNull(bench);
    }

    private void beginMerge() {
      findings.pace(done().visits(), taken.size(), Math.min(given(), visited));
      done()
          .writer()
          .finish((bytes, block) -> parts.history().revisions().put(epoch, block, bytes));
    }

    @Override
    public void merge(long now) {
      JobResources done = done();
      if (!handedBack) {
        beginMerge();
      }
      findings.take(done.visits(), done.executions());
      parts.workers().visited(visited);
      parts.flows().replayed(done.reads());
      for (int index = 0, from = 0; index < taken.size(); index++) {
        RepairQueue.Taken work = taken.get(index);
        Outcome outcome = outcomes.get(index);
        if (!handedBack) {
          keep(work, outcome);
        }
        for (; from < outcome.findingsEnd; from++) {
          findings.take(work.lease().key, done.findings().get(from), setting.through(), now);
        }
        if (!handedBack) {
          release(work, outcome);
        }
        publisher.review(work.lease().key);
      }
    }

    private void keep(RepairQueue.Taken work, Outcome outcome) {
      OpenKey key = work.lease().key;
      Segment segment = outcome.segment;
      // From here on, a live action that meets a changed cell queues itself.
      long present = parts.clock().read();
      if (segment != null) {
        keys.add(key, segment);
        Position first = work.entries().getFirst().item().position();
        findings.tellLateReaders(segment, first, setting);
        parts
            .erased()
            .drafted(key.name, first)
            .forEach(at -> queue.add(key, at, Visit.PLAIN, false));
      }
      if (outcome.spill != null) {
        keys.spilled(key, outcome.spill);
      }
      for (var left : outcome.visits.entrySet()) {
        queue.add(key, left.getKey(), left.getValue().endingBy(present), true);
      }
      if (key.ranThrough > setting.through()) {
        outcome.ranOut.forEach(it -> follow(key, it.cursor().endingBy(present), it.after()));
      }
    }

    /**
     * Takes a cursor on to what was not committed when the job began. That must come before the
     * key's next job, since a change lasts in the draft until its cursor has met the next set.
     */
    private void follow(OpenKey key, Cursor cursor, Position after) {
      Position from = Position.max(after, Position.after(setting.through()));
      Position next = parts.history().next(cursor.term(), cursor.stops(), from);
      if (next != null && next.clock() <= cursor.lastClock()) {
        queue.add(key, next, Visit.of(cursor), false);
      }
    }

    private void release(RepairQueue.Taken work, Outcome outcome) {
      OpenKey key = work.lease().key;
      for (int index = 0; index < work.entries().size(); index++) {
        queue.release(work.entries().get(index));
      }
      key.hot = outcome.made >= HOT_PER_STEP * setting.sliceSteps();
      keys.takeBack(work.lease());
      queue.review(key);
    }
  }
}
