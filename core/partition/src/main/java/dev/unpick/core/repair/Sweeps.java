package dev.unpick.core.repair;

import dev.unpick.core.Settings;
import dev.unpick.core.history.History;
import dev.unpick.core.replay.JobStore;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.PendingLog;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the actions that a ruling or a notice names, whose keys are not known until they are read,
 * and queues them. Sweeps over the same term merge where they overlap. They may take as much memory
 * as the queue, and the rest lie in the store.
 */
final class Sweeps {
  private static final int SEEDS_PER_SLICE_STEP = 16;
  private static final int SWEEP_BYTES = 384;

  private final History history;
  private final Staging staging;
  private final RepairQueue queue;
  private final Drafts drafts;
  private final Jobs jobs;
  private final Overtaker overtaker;
  private final PendingLog<Sweep> log;
  private final FarEnd<Sweep> far;
  private final int seedsPerJob;
  private final TreeSet<Open> all = new TreeSet<>();
  private final Map<Long, Open> latestIdle = new HashMap<>();
  private BiConsumer<Position, Boolean> onFound = (_, _) -> {};
  private long lastNumber;
  private long indexedIn;

  private static final class Open implements Comparable<Open> {
    final PendingLog.Entry<Sweep> entry;
    final long number;

    /** The drafts that it must find are in the store from this batch on. */
    final long notBefore;

    boolean busy;

    Open(PendingLog.Entry<Sweep> entry, long number, long notBefore) {
      this.entry = entry;
      this.number = number;
      this.notBefore = notBefore;
    }

    @Override
    public int compareTo(Open other) {
      int order = entry.item().after().compareTo(other.entry.item().after());
      return order != 0 ? order : Long.compare(number, other.number);
    }
  }

  Sweeps(
      History history,
      Settings settings,
      Staging staging,
      int space,
      RepairQueue queue,
      Drafts drafts,
      Jobs jobs,
      Overtaker overtaker) {
    this.overtaker = overtaker;
    this.jobs = jobs;
    this.history = history;
    this.staging = staging;
    this.queue = queue;
    this.drafts = drafts;
    seedsPerJob = SEEDS_PER_SLICE_STEP * settings.sliceSteps();
    log = new PendingLog<>(staging, space, Tables.Epoch.SWEEPS, Sweep.CODEC);
    log.recover(entry -> file(entry, 0));
    far = new FarEnd<>(staging, space, Tables.Epoch.FAR_SWEEPS, Sweep.CODEC);
  }

  /** The listener hears of each action that is found, and whether notices may have led to it. */
  void onFound(BiConsumer<Position, Boolean> listener) {
    onFound = listener;
  }

  void add(Sweep sweep) {
    add(sweep, indexedIn);
  }

  private void add(Sweep sweep, long notBefore) {
    Open other = latestIdle.get(sweep.term());
    Sweep merged = other == null ? null : other.entry.item().merge(sweep);
    if (other != null && merged != null) {
      remove(other);
      file(log.add(merged), Math.max(notBefore, other.notBefore));
    } else {
      file(log.add(sweep), notBefore);
    }
  }

  private void file(PendingLog.Entry<Sweep> entry, long notBefore) {
    var open = new Open(entry, ++lastNumber, notBefore);
    all.add(open);
    latestIdle.put(entry.item().term(), open);
  }

  private void remove(Open open) {
    all.remove(open);
    latestIdle.remove(open.entry.item().term(), open);
    log.release(open.entry);
  }

  /** The open batch has something that the next sweeps must find. */
  void indexed() {
    indexedIn = staging.openBatch();
  }

  /** The end if there are none. */
  Position lowMark() {
    return all.isEmpty()
        ? far.first()
        : Position.min(far.first(), all.first().entry.item().after());
  }

  /**
   * A job to find some actions for the earliest sweeps that are before a position, if any can go.
   */
  Jobs.@Nullable Job next(Position end, int most, long through) {
    if (far.first().isBefore(end) && !hasAJobBefore(far.first())) {
      far.removeFirst(Quota.page(seedsPerJob), _ -> SWEEP_BYTES).forEach(this::add);
    }
    var taken = new ArrayList<Open>();
    for (Open open : all) {
      if (!open.entry.item().after().isBefore(end)
          || open.notBefore > readyThrough(open.entry.item())
          || taken.size() == seedsPerJob) {
        break;
      }
      if (!open.busy) {
        open.busy = true;
        latestIdle.remove(open.entry.item().term(), open);
        taken.add(open);
      }
    }
    return taken.isEmpty()
        ? null
        : new SweepJob(taken, Math.clamp(most, taken.size(), seedsPerJob), through);
  }

  /** Whether enough for one job are in memory and idle, up to a position. */
  private boolean hasAJobBefore(Position bound) {
    return all.stream()
            .takeWhile(open -> !bound.isBefore(open.entry.item().after()))
            .filter(open -> !open.busy)
            .limit(seedsPerJob)
            .count()
        == seedsPerJob;
  }

  /** A job that began too early to find a verdict may be making the very call that it is about. */
  private long readyThrough(Sweep sweep) {
    return sweep.mask() == 0 && !sweep.after().isLive()
        ? jobs.seenByAll()
        : staging.committedBatch();
  }

  /** Call it before each seal. */
  void flush() {
    storeFarEnd();
    log.flush();
  }

  /**
   * Those of one position go together, and keep their order. The first position's stay, or one that
   * waits for a commit could be loaded and made to wait again for ever.
   */
  private void storeFarEnd() {
    long excess = all.size() - queue.mostHeld() / SWEEP_BYTES;
    if (excess <= 0) {
      return;
    }
    Position first = lowMark();
    var leaving = new TreeMap<Position, List<Open>>();
    for (Open open : all.reversed()) {
      Position after = open.entry.item().after();
      if (!first.isBefore(after) || (excess-- <= 0 && !leaving.containsKey(after))) {
        break;
      }
      if (!open.busy) {
        leaving.computeIfAbsent(after, _ -> new ArrayList<>()).add(open);
      }
    }
    leaving.forEach(
        (position, last) -> {
          var sweeps = new ArrayList<>(far.at(position));
          last.reversed().forEach(open -> sweeps.add(open.entry.item()));
          last.forEach(this::remove);
          far.put(position, sweeps);
        });
  }

  private final class SweepJob implements Jobs.Job {
    private final List<Open> taken;
    private final int most;
    private final long through;
    private final List<Seed> seeds = new ArrayList<>();

    private final int wantedBytes = queue.isAmple() ? 0 : QuotaMeter.ORDINARY;
    private @Nullable SweepMerge walked;

    private record Seed(Position position, @Nullable String key, Visit visit) {}

    SweepJob(List<Open> taken, int most, long through) {
      this.taken = taken;
      this.most = most;
      this.through = through;
    }

    @Override
    public boolean isUrgent() {
      return true;
    }

    @Override
    public void run(JobStore store) {
      List<Sweep> sweeps = taken.stream().map(open -> open.entry.item()).toList();
      walked = new SweepMerge(sweeps, history.committedIn(store), through);
      walked.walk(Quota.page(most), wantedBytes, this::seed);
    }

    private void seed(Position position, @Nullable Action action, boolean whole) {
      Visit visit = whole ? Visit.of(null, action) : Visit.PLAIN;
      seeds.add(new Seed(position, action == null ? null : action.key(), visit));
    }

    @Override
    public void merge(long now) {
      var tails = new ArrayList<Sweep>();
      for (int index = 0; index < taken.size(); index++) {
        Open open = taken.get(index);
        Sweep rest = Objects.requireNonNull(walked).rest(index);
        remove(open);
        if (rest != null) {
          add(rest, open.notBefore);
        } else if (open.entry.item().lastClock() > through) {
          tails.add(open.entry.item().from(Position.after(through)));
        }
      }
      // What was not committed when the job began is little, and still in memory.
      new SweepMerge(tails, history, Long.MAX_VALUE)
          .walk(Quota.ofBytes(Long.MAX_VALUE), wantedBytes, this::seed);
      boolean noticed = taken.stream().anyMatch(open -> open.entry.item().reads() != null);
      for (Seed seed : seeds) {
        onFound.accept(seed.position, noticed);
        Action drafted = seed.key == null ? drafts.action(seed.position) : null;
        String key = drafted == null ? seed.key : drafted.key();
        if (key != null) {
          queue.add(key, seed.position, seed.visit);
        } else {
          overtaker.reached(seed.position);
        }
      }
    }
  }
}
