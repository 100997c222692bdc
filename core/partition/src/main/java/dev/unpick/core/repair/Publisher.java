package dev.unpick.core.repair;

import dev.unpick.core.history.Terms;
import dev.unpick.core.history.WideActions;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.FinalRows;
import dev.unpick.core.replay.JobResources;
import dev.unpick.core.replay.JobStore;
import dev.unpick.core.replay.KeyView;
import dev.unpick.core.replay.PartialSwitch;
import dev.unpick.core.replay.Publication;
import dev.unpick.core.replay.Segment;
import dev.unpick.core.replay.Setting;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Makes final drafts history, a key at a time. A key's rows go from their recorded values straight
 * to their repaired ones, so nobody sees a state in between.
 */
final class Publisher {
  private static final int ITEMS_PER_SLICE_STEP = 8;

  /** A key that is switching is due at the start, where an outage may hold the frontier. */
  private static final Position AFTER_SWITCHING = Position.START.successor();

  private final Parts parts;
  private final long epoch;
  private final OpenKeys keys;
  private final RepairQueue queue;
  private final JobContexts contexts;
  private final Register<Position> frontier;

  /** The keys that no job has, by the position that the frontier must pass for their next step. */
  private final DueKeys due = new DueKeys();

  private final Seal seal;
  private final PublicationWriter writer;

  /** The keys whose spills are not committed yet, oldest first. */
  private final ArrayDeque<OpenKey> unsettled = new ArrayDeque<>();

  /** Those that earlier leaders left in memory, and that may have to leave it. */
  private final ArrayDeque<OpenKey> inherited;

  private final PartialPublisher partial;

  /** See {@link Unswitched#switched}. */
  private final Timelines<Boolean, Long> switchedInParts;

  private long reviewedIn;
  private long publishedIn;
  private int jobs;
  private boolean hasMore;

  Publisher(
      Parts parts,
      long epoch,
      OpenKeys keys,
      RepairQueue queue,
      JobContexts contexts,
      Outbox outbox,
      Tallies tallies,
      Forecasts forecasts,
      Fence fence,
      HandFixes handFixes,
      Register<Position> frontier) {
    this.frontier = frontier;
    this.parts = parts;
    this.epoch = epoch;
    this.keys = keys;
    this.queue = queue;
    this.contexts = contexts;
    seal = fence.seal();

    partial = new PartialPublisher(parts, epoch, keys, queue, contexts, this);
    writer =
        new PublicationWriter(
            parts, epoch, contexts, outbox, tallies, forecasts, fence, handFixes, partial.guard());
    switchedInParts =
        new Timelines<>(
            parts.staging(),
            Spaces.ofEpoch(epoch),
            Tables.Epoch.SWITCHED_IN_PARTS,
            Encoder::flag,
            Codec.NUMBER);
    keys.all().forEach(this::place);
    inherited = new ArrayDeque<>(keys.all());
  }

  /** Whether the store has all that has been published, and so another epoch's jobs see it. */
  boolean isCommitted() {
    return publishedIn <= parts.staging().committedBatch();
  }

  /** Whether history points into the epoch's blocks. */
  boolean hasPublished() {
    return writer.hasPublished();
  }

  /** Call it last whenever a key comes back from a job, since it may leave memory. */
  void review(OpenKey key) {
    if (key.status == null) {
      return;
    }
    if (!keys.isSettled(key)) {
      due.remove(key);
      unsettled.add(key);
    } else if (keys.shouldStore(key) && !dueAt(key, key.status).isBefore(cleared())) {
      due.remove(key);
      partial.review(key);
      keys.store(key, dueAt(key, key.status));
    } else {
      place(key);
    }
  }

  private void reviewWaiting() {
    while (!unsettled.isEmpty() && keys.isSettled(unsettled.getFirst())) {
      review(unsettled.removeFirst());
    }
    if (!inherited.isEmpty() && reviewedIn <= parts.staging().committedBatch()) {
      var quota = Quota.ofBytes(Quota.PAGE_BYTES);
      while (!inherited.isEmpty() && !quota.isSpent()) {
        OpenKey key = inherited.removeFirst();
        long weight = key.weight;
        review(key);
        quota.spend(weight - key.weight);
      }
      reviewedIn = parts.staging().openBatch();
    }
  }

  void place(OpenKey key) {
    partial.review(key);
    if (key.status != null && key.dueAt == null) {
      due.add(key, dueAt(key, key.status), order());
    }
  }

  private Position dueAt(OpenKey key, Segment.Status status) {
    return Position.min(status.stageAt(), switchAt(key, status));
  }

  private Position switchAt(OpenKey key, Segment.Status status) {
    if (key.progress.switching()) {
      return Position.START;
    }
    return Position.max(status.last(), order());
  }

  /** The start until anything may be published. */
  Position frontier() {
    return seal.isPrivate() ? Position.START : frontier.get();
  }

  /** The frontier, as far as it lets keys switch. */
  private Position cleared() {
    return seal.isFinal() && !queue.hasFarVisits() ? frontier() : Position.min(frontier(), order());
  }

  /**
   * No cell switches until the frontier has passed this. Before that, the replay of an older action
   * could still reach it, so it would show a value that is neither recorded nor repaired.
   */
  Position order() {
    return seal.order();
  }

  /** Whether live work waits for a key that no job has. */
  boolean isAwaited() {
    return due.hasAnyBefore(AFTER_SWITCHING);
  }

  /**
   * A job for the keys that the frontier has passed, if there are any. Those that live work waits
   * for get one to themselves, which passes the other partitions' jobs.
   */
  Jobs.@Nullable Job next(long through) {
    reviewWaiting();
    Position frontier = cleared();
    boolean awaited = isAwaited();
    Position bound = awaited ? AFTER_SWITCHING : frontier;
    int items = ITEMS_PER_SLICE_STEP * parts.settings().sliceSteps();
    if (!due.hasAnyBefore(frontier)) {
      keys.loadDue(frontier, items / 2).forEach(this::place);
    }
    var leases = new ArrayList<Lease>();
    var steps = new ArrayList<Publication.Progress>();
    for (int expected = 0; expected < items && due.hasAnyBefore(bound); ) {
      OpenKey key = due.removeFirst();
      Segment.Status status = Objects.requireNonNull(key.status);
      boolean passed = switchAt(key, status).isBefore(frontier);
      boolean stages = status.stageAt().isBefore(frontier);
      boolean switches = key.progress.switching() || (!stages && passed && key.queue == null);
      if (key.busy || !(stages || switches)) {
        // A key that has a job, or will have, is reviewed when that is merged.
        key.overdue |= !stages;
        if (!key.busy && !passed) {
          review(key);
        }
        continue;
      }
      steps.add(key.progress.withSwitching(switches));
      leases.add(keys.lend(key, through));
      key.progress = steps.getLast();
      queue.review(key);
      expected += expectedItems(key, items);
    }
    hasMore = due.hasAnyBefore(frontier);
    return leases.isEmpty()
        ? partial.next(through, this.frontier.get())
        : new PublishJob(contexts.forJob(through), frontier, leases, steps, items, awaited);
  }

  /** Behind a key with many rows left, another would get no turn, and stay fenced meanwhile. */
  private static int expectedItems(OpenKey key, int most) {
    if (key.finalRows != null) {
      return most;
    }
    return key.spill != null ? most / 4 : Math.max(2, key.draftSize);
  }

  /** Whether entries have yet to go ahead of their rows. */
  boolean isStaging() {
    return !order().isBefore(frontier()) || jobs > 0 || hasMore;
  }

  /** Whether more keys are due than the jobs so far have taken. */
  boolean hasBacklog() {
    return hasMore;
  }

  /** Gives a key the next turn if it may switch, since a live action waits for that. */
  void hurry(@Nullable OpenKey key) {
    if (key != null
        && key.status != null
        && keys.isIdle(key)
        && switchAt(key, key.status).isBefore(cleared())) {
      switchNow(key);
    } else if (key != null) {
      partial.hurry(key);
    }
  }

  PartialPublisher partial() {
    return partial;
  }

  /** Null unless history may be ahead of the row. */
  @Nullable Unswitched unswitched(RowRef row) {
    var ahead = keys.unswitched(row);
    return ahead == null
        ? null
        : new Unswitched(parts.history(), epoch, ahead.leastAddress(), switchedInParts);
  }

  /** A key's draft is final though the frontier has not passed it, and it has no visit queued. */
  void switchNow(OpenKey key) {
    due.remove(key);
    key.progress = key.progress.withSwitching(true);
    place(key);
  }

  void switchPart(OpenKey key, PartialSwitch part, Setting setting, long now) {
    Segment rest = Objects.requireNonNull(part.segment());
    for (Publication.Published entry : part.entries()) {
      writer.publish(entry, setting, now);
      switchedInParts.put(true, entry.position(), 1, entry.ref().address());
    }
    for (Publication.RowPatch patch : part.rows()) {
      writer.switchRow(patch, Position.after(setting.through()), rest.status().last());
    }
    keys.switchedPart(key, rest);
    publishedIn = parts.staging().coveringBatch();
  }

  /** Switches some rows of a key ahead of their turn, as many as fit a page. */
  void switchEarly(OpenKey key, Collection<RowRef> rows) {
    FinalRows rest = Objects.requireNonNull(key.finalRows);
    Segment.Status status = Objects.requireNonNull(key.status);
    var quota = Quota.ofBytes(Quota.PAGE_BYTES);
    var switched = new ArrayList<RowRef>();
    var actions = new WideActions(parts.history()::get);
    for (var each = rows.iterator(); each.hasNext() && !quota.isSpent(); ) {
      Publication.RowPatch patch = rest.patch(each.next(), parts.history(), keys.store(), actions);
      writer.switchRow(patch, Position.END, status.last());
      quota.spend(patch.chars());
      switched.add(patch.row());
    }
    keys.add(key, rest.switched(switched, status));
  }

  private final class PublishJob implements Jobs.Job {
    private final Setting setting;
    private final Position frontier;
    private final List<Lease> leases;
    private final List<Publication.Progress> steps;
    private final int items;
    private final boolean awaited;
    private final List<Publication> publications = new ArrayList<>();
    private final Queue<Slice> slices = new ArrayDeque<>();
    private int merged;

    /**
     * What one turn merges: the keys up to an index.
     *
     * @param entries theirs, in position order, which is how the index lies
     */
    private record Slice(int end, List<Publication.Published> entries) {}

    PublishJob(
        Setting setting,
        Position frontier,
        List<Lease> leases,
        List<Publication.Progress> steps,
        int items,
        boolean awaited) {
      this.awaited = awaited;
      this.setting = setting;
      this.frontier = frontier;
      this.leases = leases;
      this.steps = steps;
      this.items = items;
      jobs++;
    }

    @Override
    public boolean isUrgent() {
      return awaited;
    }

    @Override
    public void run(JobStore store) {
      store.keepReads();
      var bench = new JobResources(setting, store);
      // It is a little more than was expected, so that few keys need a second step.
      var quota = Quota.page(items + items / 4);
      var entries = new ArrayList<Publication.Published>();
      for (int index = 0, cost = 0; index < leases.size(); index++) {
        var view = new KeyView(bench, leases.get(index).open(store));
        if (!quota.isSpent()) {
          FinalRows known = leases.get(index).key.finalRows;
          Publication step = Publication.of(view, steps.get(index), known, frontier, quota);
          writer.prefetch(step, setting, store);
          publications.add(step);
          entries.addAll(step.entries());
          cost += step.cost();
        }
        leases.get(index).shed();
        if (cost >= 2 * items || index == leases.size() - 1) {
          entries.sort(Comparator.comparing(Publication.Published::position));
          slices.add(new Slice(index + 1, entries));
          entries = new ArrayList<>();
          cost = 0;
        }
      }
    }

    @Override
    public boolean hasMoreToMerge() {
      return !slices.isEmpty();
    }

    @Override
    public void merge(long now) {
      Slice slice = slices.remove();
      jobs -= slices.isEmpty() ? 1 : 0;
      for (Publication.Published entry : slice.entries) {
        writer.publish(entry, setting, now);
      }
      while (merged < slice.end) {
        int index = merged++;
        Lease lease = leases.get(index);
        OpenKey key = lease.key;
        key.progress = lease.progress;
        if (index < publications.size()) {
          publish(key, publications.get(index));
        }
        keys.takeBack(lease);
        queue.review(key);
        review(key);
      }
      publishedIn = parts.staging().coveringBatch();
    }

    private void publish(OpenKey key, Publication step) {
      for (int index = 0; index < step.rows().size(); index++) {
        Publication.RowPatch patch = step.rows().get(index);
        if (!keys.hasSwitchedEarly(key, patch.row())) {
          writer.switchRow(patch, firstUnseen(key, patch.row()), step.status().last());
        }
      }
      if (step.switched()) {
        due.remove(key);
        keys.switched(key);
      } else {
        keys.advance(key, step);
      }
    }

    /** The newest part of the index is in memory, and the row is not. */
    private Position firstUnseen(OpenKey key, RowRef row) {
      long through = setting.through();
      return key.ranThrough > through
              && parts.history().hasLive(Terms.row(row), Terms.writes(Cells.ALL), through)
          ? Position.after(through)
          : Position.END;
    }
  }
}
