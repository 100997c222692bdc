package dev.unpick.core.replay;

import dev.unpick.core.exec.Suspended;
import dev.unpick.core.history.Listings;
import dev.unpick.core.history.Postings;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.RevisionEntry;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.StoredAction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Visits one key's queue in position order: judges each action, and drafts what changes. */
public final class KeyReplay {
  private static final long[] NO_POSTINGS = {};

  /** What a call takes in memory beside its input. */
  private static final int CALL_BYTES = 256;

  /** An answer has no longer value that was not asked for. */
  private static final int UNASKED_CHARS = 256;

  private final KeyView view;
  private final JobResources bench;
  private final Setting setting;
  private final KeyDraft draft;
  private final NavigableMap<Position, Visit> queue;
  private final ChangePropagation spread;
  private final Encoder changes;

  /** Afterwards the queue holds what is left, and the later stops that it has found. */
  public KeyReplay(JobResources bench, KeyDraft draft, NavigableMap<Position, Visit> queue) {
    this.bench = bench;
    this.draft = draft;
    this.queue = queue;
    setting = bench.setting;
    changes = bench.changes.clear();
    view = new KeyView(bench, draft);
    spread = new ChangePropagation(view, queue);
  }

  /** Makes up to a number of visits before a position, and returns how many. */
  public int run(Position end, int limit) {
    int visits = 0;
    while (visits < limit && !queue.isEmpty() && queue.firstKey().isBefore(end)) {
      if (bench.isSpent() || !visit(queue.firstKey())) {
        break;
      }
      visits++;
    }
    spread.flush();
    return visits;
  }

  /** What it has changed, or null if nothing. */
  public @Nullable Segment segment(Position stagedThrough) {
    return changes.size() == 0
        ? null
        : Segment.of(
            draft.key,
            draft.status(stagedThrough, setting.stageEntries()),
            spread.marks(),
            changes,
            bench.scratch);
  }

  /** False if it was paused. The visit then stays queued. */
  private boolean visit(Position position) {
    Visit visit = Objects.requireNonNull(queue.get(position));
    try {
      // One at a time, or the walks for two read points of a cell would undo each other.
      while (!visit.asks().isEmpty()) {
        bench.findings.add(answer(visit.asks().getFirst()));
        visit = visit.answered();
        queue.put(position, visit);
      }
      if (visit.judged()) {
        judge(position, visit);
      }
    } catch (Suspended e) {
      view.takePause();
      return false;
    }
    queue.remove(position);
    return true;
  }

  private Finding answer(Visit.Asked asked) {
    Message.Ask ask = asked.ask();
    RowRef row = ask.row();
    long cells = ask.answered(setting.schema());
    Cells values = Cells.gather(cells, cell -> view.value(row, cell, ask.point()));
    for (long unasked = cells & ~ask.cells(); unasked != 0; unasked &= unasked - 1) {
      int cell = Cells.first(unasked);
      cells &= values.get(cell).chars() > UNASKED_CHARS ? ~Cells.bit(cell) : Cells.ALL;
    }
    values = values.only(cells);
    bench.spend(values.chars());
    Position until = view.steadyUntil(row, cells, ask.point());
    return new Finding.Send(
        asked.from(), new Message.Answer(ask.position(), row, cells, ask.point(), until, values));
  }

  private void judge(Position position, Visit visit) {
    StoredAction history = view.stored(position, visit.recorded());
    Revised stored = history.revised();
    RevisionRef ref = view.ref(position);
    RevisionEntry earlier =
        ref == null ? null : history.blocks().entry(ref, stored == null ? null : stored.action());
    Visit.Offer offer = visit.offer();
    Action offeredAction = visit.created();
    // A scout's guess at a new call does not know where that has moved from.
    boolean guessed =
        stored == null
            && earlier != null
            && offeredAction != null
            && offeredAction.isKnownElsewhere()
            && !offeredAction.equals(earlier.created());
    Action created =
        stored != null ? null : earlier != null && !guessed ? earlier.created() : offeredAction;
    stored = created == null ? stored : Revised.never(created);
    if (stored == null) {
      bench.visits.foundNothing(position);
    }
    // The index is a hint, and may lead to another key's action or to none.
    if (stored == null || !stored.action().key().equals(draft.key) || isSettled(stored)) {
      visit.cursors().forEach(cursor -> spread.follow(cursor, position));
      return;
    }
    Revision was = earlier != null ? earlier.revision() : visit.inherited();
    String offered = offer != null ? offer.input() : offered(stored, earlier);
    KeyDraft.Entry old = draft.entry(position);
    boolean previewed = old != null && old.is(KeyDraft.Entry.PREVIEWS);
    // An earlier release's plan is judged afresh. Once approved, others may have built on it.
    boolean inherited = old == null ? was != null : old.is(KeyDraft.Entry.INHERITED);
    boolean unasked = was != null && was.failsUnasked(stored.action());
    Revision reusable =
        unasked || guessed || visit.rebased() || (setting.applying() ? previewed : inherited)
            ? null
            : was;
    var kind = setting.applying() ? SerialGrant.Kind.ISSUED : SerialGrant.Kind.PREVIEWED;
    Lineage whole = Lineage.of(view, stored);
    // What stands of a call that has left this position is judged where it is now.
    Lineage lineage = offered == null && whole.comesFromElsewhere() ? Lineage.alone(stored) : whole;
    var source = new DraftSource(view, lineage, kind, serials(visit, reusable, kind));
    Revision revision;
    RevisionEntry.Waiting waiting = null;
    // During an outage an action can be published before the frontier has passed it.
    boolean early =
        history.refs().stream().anyMatch(it -> it.revises() && it.epoch() == setting.epoch());
    try {
      boolean stands =
          early
              && Objects.equals(offered, stored.offered())
              && source.firstChange(stored.current().reads()) == null;
      revision =
          stands
              ? null
              : new Judge(new ReplayContext(view, lineage.past(), offered, source)).judge(reusable);
      if (!stands && lineage.comesFromElsewhere()) {
        revision =
            Objects.requireNonNullElse(revision, lineage.past().standing())
                .movedBy(
                    setting.rulings().repair(),
                    setting.rulings().relapses().withholdsLast(lineage.past()));
      }
    } catch (Suspended e) {
      if (view.takePause()) {
        throw e;
      }
      // It has asked another partition for a cell, and keeps the draft that it had.
      revision = was;
      waiting = new RevisionEntry.Waiting(offered);
    }
    Run published = stored.current();
    Run run = revision == null ? published : revision.run();
    var footprint = new Footprint(view, source, position, published, run);
    RevisionEntry entry = entry(created, revision, footprint, waiting);
    long[] postings =
        revision == null
            ? NO_POSTINGS
            : Postings.added(
                stored.action(), revision, guard -> source.cell(guard.row(), guard.cell()));
    Run before = was == null ? published : was.run();
    List<Step> told = old == null ? List.of() : old.steps();
    if (old == null && was != null) {
      told = Footprint.unknown(setting.schema(), published, before);
    }
    Map<RowRef, Long> moved = ChangePropagation.moved(told, footprint.steps);
    if (visit.rebased()) {
      spread.addAllWritten(stored, moved);
    }
    List<Finding> notices = spread.notices(position, moved, footprint.steps, source);

    // Nothing below can be paused.
    long address = old == null ? KeyDraft.Entry.NO_ADDRESS : old.address();
    boolean previews =
        waiting != null
            ? previewed
            : !setting.applying() && revision != null && takesNewSerial(lineage.past(), run);
    if (!Objects.equals(entry, earlier)
        || visit.inherited() != null
        || previews != previewed
        || visit.rebased()) {
      Action action = stored.action();
      address =
          entry == null
              ? KeyDraft.Entry.NO_ADDRESS
              : bench.writer.add(out -> entry.write(out, action));
      if (!early || revision != null || was != null) {
        report(stored, old, was, entry, address, postings, previews, visit.rebased());
      }
      bench.learned.replayed(action, run, run.reads());
      if (!before.calls().isEmpty() || !run.calls().isEmpty()) {
        int calls = before.calls().size() + run.calls().size();
        bench.spend(before.outputChars() + run.outputChars() + (long) CALL_BYTES * calls);
      }
      spread.calls(action, before, run);
      if (guessed) {
        // Its calls have other ancestries than they were told.
        spread.calls(action, Run.CANCELLED, run);
      }
      spread.answer(stored, was, revision, visit.rebased());
      spread.orders(stored, revision);
      if ((was != null && was.doubt() != null) || (revision != null && revision.doubt() != null)) {
        spread.doubted(published.writes());
      }
    }
    int rebased = old == null ? 0 : old.flags() & KeyDraft.Entry.REBASED;
    var next =
        address == KeyDraft.Entry.NO_ADDRESS && footprint.steps.isEmpty() && rebased == 0
            ? null
            : new KeyDraft.Entry(
                address,
                flags(stored, entry)
                    | rebased
                    | (previews ? KeyDraft.Entry.PREVIEWS : 0)
                    | (inherited && waiting != null ? KeyDraft.Entry.INHERITED : 0),
                footprint.steps);
    if (!Objects.equals(next, old)) {
      long weight = draft.weight();
      draft.put(position, next);
      bench.drafted(draft.weight() - weight);
      changes.position(position).optional(next, KeyDraft.Entry.CODEC.writer());
    }
    bench.findings.addAll(notices);
    spread.cells(position, told, footprint.steps, moved);
    spread.pass(visit.cursors(), position, source, run);
    bench.visits.judged(position, waiting == null);
    Uses uses = bench.visits.uses();
    long usedBefore = uses.bytes();
    uses.action(Uses.Way.SET, position);
    uses.action(Uses.Way.SET, stored.action().home().position());
    uses.run(stored.action().run(), setting.schema());
    uses.run(published, setting.schema());
    uses.run(run, setting.schema());
    bench.spend(uses.bytes() - usedBefore);
  }

  /** An earlier release has published it, so a change that is told again cannot move it. */
  private boolean isSettled(Revised stored) {
    Revision latest =
        !setting.inherited()
            ? null
            : Objects.requireNonNullElse(bench.history.get(stored.action().position()), stored)
                .latest();
    return latest != null && latest.repair() == setting.rulings().repair();
  }

  /** The input that an action was given last. */
  public static @Nullable String offered(Revised stored, @Nullable RevisionEntry entry) {
    if (entry != null && entry.waiting() != null) {
      return entry.waiting().offered();
    }
    return entry != null && entry.revision() != null
        ? entry.revision().offered()
        : stored.offered();
  }

  private static List<SerialGrant> serials(
      Visit visit, @Nullable Revision was, SerialGrant.Kind kind) {
    return was == null || was.run().serials().isEmpty()
        ? visit.serials()
        : Stream.concat(
                visit.serials().stream(),
                was.run().serials().stream().map(serial -> new SerialGrant(serial, kind)))
            .toList();
  }

  /** Only an applied repair renews a claim, so even a number that it had before is drawn again. */
  private static boolean takesNewSerial(Revised stored, Run run) {
    return !run.serials().isEmpty()
        && !new HashSet<>(stored.action().run().serials()).containsAll(run.serials());
  }

  private static @Nullable RevisionEntry entry(
      @Nullable Action created,
      @Nullable Revision revision,
      Footprint footprint,
      RevisionEntry.@Nullable Waiting waiting) {
    if (revision == null) {
      return waiting == null && !footprint.imagesDiffer
          ? null
          : new RevisionEntry(created, null, footprint.images, footprint.far, waiting);
    }
    var writes = new ArrayList<Write>(footprint.images.size());
    for (Write write : revision.run().writes()) {
      writes.add(write.withBefore(footprint.images.get(writes.size())));
    }
    Revision imaged = revision.with(revision.run().withWrites(writes));
    return new RevisionEntry(created, imaged, List.of(), footprint.far, waiting);
  }

  private static int flags(Revised stored, @Nullable RevisionEntry entry) {
    if (entry == null || (entry.revision() == null && entry.waiting() == null)) {
      return 0;
    }
    Revision revision = entry.revision();
    List<Run.Effect> published = stored.current().effects();
    List<Run.Effect> drafted = revision == null ? published : revision.run().effects();
    return (revision == null ? 0 : KeyDraft.Entry.REVISES)
        | (entry.waiting() == null ? 0 : KeyDraft.Entry.WAITS)
        | (published.equals(drafted) ? 0 : KeyDraft.Entry.CHANGES_EFFECTS)
        | (published.isEmpty() && drafted.isEmpty() ? 0 : KeyDraft.Entry.HAS_EFFECTS)
        | (revision != null && revision.awaitsDecision() ? KeyDraft.Entry.UNDECIDED : 0)
        | (revision != null && stored.standing().awaitsDecision()
            ? KeyDraft.Entry.WAS_UNDECIDED
            : 0);
  }

  /** Tells the partition's thread of a draft that is listed, or was. */
  private void report(
      Revised stored,
      KeyDraft.@Nullable Entry old,
      @Nullable Revision was,
      @Nullable RevisionEntry entry,
      long address,
      long[] postings,
      boolean previews,
      boolean rebased) {
    Revision revision = entry == null ? null : entry.revision();
    boolean waits = entry != null && entry.waiting() != null;
    if (revision == null
        && !waits
        && was == null
        && (old == null || !old.is(KeyDraft.Entry.WAITS))) {
      return;
    }
    Run published = stored.current();
    Run run = revision == null ? published : revision.run();
    long listing =
        revision != null
            ? Listings.mask(stored.action(), revision, differ(published.effects(), run.effects()))
            : waits ? Listings.WAITING : 0;
    listing |= previews && !waits ? Listings.PREVIEWS : 0;
    bench.visits.redrafted(stored, was, revision, listing, address);
    bench.visits.counters().count(published, was, true);
    bench.visits.counters().count(published, revision, false);
    boolean hadEffects = was != null && (rebased || !was.run().effects().isEmpty());
    if (postings.length > 0
        || previews
        || hadEffects
        || !published.effects().isEmpty()
        || !run.effects().isEmpty()) {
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
}
