package dev.unpick.core.replay;

import dev.unpick.core.exec.Suspended;
import dev.unpick.core.history.Listings;
import dev.unpick.core.history.Postings;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.RevisionEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One visit to one action. It has the action judged, and works out what that changes, all of which
 * may be paused. Only then does it put the outcome in the draft, and pass the changes on.
 */
final class Redraft {
  private static final long[] NO_POSTINGS = {};

  /** What a call takes in memory beside its input. */
  private static final int CALL_BYTES = 256;

  private final KeyView view;
  private final JobResources bench;
  private final Setting setting;
  private final ChangePropagation spread;
  private final VisitedAction visited;
  private final Visit visit;
  private final Position position;
  private final Revised stored;
  private final Run published;
  private final Lineage lineage;
  private final DraftSource source;

  /** The earlier draft, and the new one. Null means that the action stands as published. */
  private final @Nullable Revision was;

  private final @Nullable Revision revision;
  private final Run run;
  private RevisionEntry.@Nullable Waiting waiting;
  private @Nullable ErasurePiece erasure;

  Redraft(KeyView view, ChangePropagation spread, VisitedAction visited, Visit visit) {
    this.view = view;
    this.spread = spread;
    this.visited = visited;
    this.visit = visit;
    bench = view.bench;
    setting = view.setting;
    position = visited.position();
    stored = visited.stored();
    published = stored.current();
    was = visited.revision();
    Lineage whole = Lineage.of(view, stored);
    // What stands of a call that has left this position is judged where it is now.
    lineage =
        visited.offered() == null && whole.comesFromElsewhere() ? Lineage.alone(stored) : whole;
    Revision reusable = isOutdated() ? null : was;
    var kind = setting.applying() ? SerialGrant.Kind.ISSUED : SerialGrant.Kind.PREVIEWED;
    source = new DraftSource(view, lineage, kind, serials(reusable, kind));
    revision = judgeOrWait(reusable);
    run = revision == null ? published : revision.run();
  }

  /** Whether the earlier draft may be wrong though all that it has read still holds. */
  private boolean isOutdated() {
    return visited.guessed()
        || visit.rebased()
        || (setting.applying() && visited.is(DraftEntry.PREVIEWS))
        || (was != null && was.failsUnasked(stored.action()));
  }

  private List<SerialGrant> serials(@Nullable Revision reusable, SerialGrant.Kind kind) {
    return reusable == null || reusable.run().serials().isEmpty()
        ? visit.serials()
        : Stream.concat(
                visit.serials().stream(),
                reusable.run().serials().stream().map(serial -> new SerialGrant(serial, kind)))
            .toList();
  }

  private @Nullable Revision judgeOrWait(@Nullable Revision reusable) {
    try {
      return standsAsPublishedEarly() ? null : judge(reusable);
    } catch (Suspended e) {
      if (view.takePause()) {
        throw e;
      }
      // It has asked another partition for a cell, and keeps the draft that it had.
      waiting = new RevisionEntry.Waiting(visited.offered());
      return was;
    }
  }

  private boolean standsAsPublishedEarly() {
    return visited.early()
        && Objects.equals(visited.offered(), stored.offered())
        && source.firstChange(published.reads()) == null;
  }

  private @Nullable Revision judge(@Nullable Revision reusable) {
    if (stored.action().isErasure()) {
      erasure = new ErasurePiece(view, stored, source);
      return erasure.judge(visit.offer(), was);
    }
    Revised past = lineage.past();
    Revision judged =
        new Judge(new ReplayContext(view, past, visited.offered(), source)).judge(reusable);
    return !lineage.comesFromElsewhere()
        ? judged
        : Objects.requireNonNullElse(judged, past.standing())
            .movedBy(setting.rulings().repair(), setting.rulings().relapses().withholdsLast(past));
  }

  /** Puts the outcome in the key's draft, and adds what has changed there to a segment. */
  void file(Encoder changes) {
    var footprint = new Footprint(view, source, position, published, run);
    RevisionEntry entry = entry(footprint);
    long[] postings =
        revision == null
            ? NO_POSTINGS
            : Postings.added(
                stored.action(), revision, guard -> source.cell(guard.row(), guard.cell()));
    Map<RowRef, Long> moved = ChangePropagation.moved(visited.steps(), footprint.steps);
    if (visit.rebased()) {
      spread.addAllWritten(stored, moved);
    }
    List<Finding> notices = spread.notices(position, moved, footprint.steps, source);

    // Nothing below can be paused.
    DraftEntry old = visited.old();
    long address = old == null ? DraftEntry.NO_ADDRESS : old.address();
    boolean previews = previews();
    if (!Objects.equals(entry, visited.drafted())
        || previews != visited.is(DraftEntry.PREVIEWS)
        || visit.rebased()) {
      address =
          entry == null
              ? DraftEntry.NO_ADDRESS
              : bench.writer.add(out -> entry.write(out, stored.action()));
      report(entry == null ? null : entry.revision(), address, postings, previews);
      passOnOutputs();
    }
    put(address, flags(previews), footprint.steps, changes);
    bench.findings.addAll(notices);
    spread.cells(position, visited.steps(), footprint.steps, moved);
    spread.pass(visit.cursors(), position, source, run);
    if (erasure != null) {
      erasure.passOn(spread);
    }
    bench.visits.judged(position, waiting == null);
    noteUses();
  }

  private @Nullable RevisionEntry entry(Footprint footprint) {
    Action created = visited.created();
    if (revision == null) {
      return waiting == null && !footprint.imagesDiffer
          ? null
          : new RevisionEntry(created, null, footprint.images, footprint.far, waiting);
    }
    var writes = new ArrayList<Write>(footprint.images.size());
    for (Write write : run.writes()) {
      writes.add(write.withBefore(footprint.images.get(writes.size())));
    }
    Revision imaged = revision.with(run.withWrites(writes));
    return new RevisionEntry(created, imaged, List.of(), footprint.far, waiting);
  }

  /** Only an applied repair renews a claim, so even a number that it had before is drawn again. */
  private boolean previews() {
    if (waiting != null) {
      return visited.is(DraftEntry.PREVIEWS);
    }
    return !setting.applying()
        && revision != null
        && !run.serials().isEmpty()
        && !new HashSet<>(lineage.past().action().run().serials()).containsAll(run.serials());
  }

  private int flags(boolean previews) {
    int flags =
        (visited.is(DraftEntry.REBASED) ? DraftEntry.REBASED : 0)
            | (previews ? DraftEntry.PREVIEWS : 0);
    if (revision == null && waiting == null) {
      return flags;
    }
    return flags
        | (revision == null ? 0 : DraftEntry.REVISES)
        | (waiting == null ? 0 : DraftEntry.WAITS)
        | (published.effects().equals(run.effects()) ? 0 : DraftEntry.CHANGES_EFFECTS)
        | (hasEffects() ? DraftEntry.HAS_EFFECTS : 0)
        | (revision != null && revision.awaitsDecision() ? DraftEntry.UNDECIDED : 0)
        | (revision != null && stored.standing().awaitsDecision() ? DraftEntry.WAS_UNDECIDED : 0);
  }

  private boolean hasEffects() {
    return !published.effects().isEmpty() || !run.effects().isEmpty();
  }

  private void put(long address, int flags, List<Step> steps, Encoder changes) {
    var next = new DraftEntry(address, flags, steps);
    next = next.isEmpty() && !next.is(DraftEntry.REBASED) ? null : next;
    if (!Objects.equals(next, visited.old())) {
      bench.visits.counters().beforeChange(view.draft, visited.steps(), setting.schema());
      bench.visits.counters().beforeChange(view.draft, steps, setting.schema());
      long weight = view.draft.weight();
      view.draft.put(position, next);
      bench.drafted(view.draft.weight() - weight);
      changes.position(position).optional(next, DraftEntry.CODEC.writer());
    }
  }

  /** Tells the partition's thread of a draft that is listed, or was. */
  private void report(@Nullable Revision imaged, long address, long[] postings, boolean previews) {
    boolean waits = waiting != null;
    if (imaged == null
        && was == null
        && (visited.early() || !(waits || visited.is(DraftEntry.WAITS)))) {
      return;
    }
    long listing =
        imaged != null
            ? Listings.mask(stored.action(), imaged, differ(published.effects(), run.effects()))
            : waits ? Listings.WAITING : 0;
    listing |= previews && !waits ? Listings.PREVIEWS : 0;
    bench.visits.redrafted(stored, was, imaged, listing, address);
    boolean hadEffects = was != null && (visit.rebased() || !was.run().effects().isEmpty());
    if (postings.length > 0 || previews || hadEffects || hasEffects()) {
      bench.spend(run.outputChars() + published.outputChars());
      bench.findings.add(
          new Finding.Drafted(
              stored.action(),
              listing,
              postings,
              postings.length == 0 ? List.of() : run.reads().remotes(),
              published.effects(),
              run.effects(),
              hadEffects));
    }
  }

  private static boolean differ(List<Run.Effect> one, List<Run.Effect> other) {
    return !one.equals(other) && !Set.copyOf(one).equals(Set.copyOf(other));
  }

  /** Tells its callees, its caller and the readers of its answer. */
  private void passOnOutputs() {
    Action action = stored.action();
    Run before = was == null ? published : was.run();
    bench.learned.replayed(action, run, run.reads());
    if (!before.calls().isEmpty() || !run.calls().isEmpty()) {
      int calls = before.calls().size() + run.calls().size();
      bench.spend(before.outputChars() + run.outputChars() + (long) CALL_BYTES * calls);
    }
    spread.calls(action, before, run);
    if (visited.guessed()) {
      // Its calls have other ancestries than they were told.
      spread.calls(action, Run.CANCELLED, run);
    }
    spread.answer(stored, was, revision, visit.rebased());
    spread.orders(stored, revision);
    if ((was != null && was.doubt() != null) || (revision != null && revision.doubt() != null)) {
      spread.doubted(published.writes());
    }
  }

  private void noteUses() {
    Uses uses = bench.visits.uses();
    long usedBefore = uses.bytes();
    uses.action(Uses.Way.SET, position);
    uses.action(Uses.Way.SET, stored.action().home().position());
    uses.run(published, setting.schema());
    if (!stored.revisions().isEmpty()) {
      uses.run(stored.action().run(), setting.schema());
    }
    if (revision != null) {
      uses.run(run, setting.schema());
    }
    bench.spend(uses.bytes() - usedBefore);
  }
}
