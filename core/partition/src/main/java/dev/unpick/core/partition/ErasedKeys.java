package dev.unpick.core.partition;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.control.Lineage;
import dev.unpick.core.partition.ErasureMark.Heir;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.DatedKeys;
import dev.unpick.model.api.ErasureCommand.Part;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Era;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a partition has been told to erase. Each has a mark until no history is left from
 * before that. While there are none, no question here reads the store. See journal/erasure.md.
 */
public final class ErasedKeys {
  private static final int MARKS_PER_TICK = 1024;

  private final boolean isAttached;

  private final StateTable<String, ErasureMark> marks;

  /** The names whose rows have yet to be deleted. */
  private final StateTable<String, Boolean> queue;

  private final UnnamedErasures unnamed;
  private final ErasureProgress progress;
  private final Eras eras;

  /** Each replica watches it in its store. */
  private final Register<Long> purges;

  /** As the coordinator last said, or null if this leader has not heard. */
  private @Nullable Long repeatableFrom;

  private boolean hasQueue;
  private List<Long> clearing = List.of();
  private byte @Nullable [] clearingFrom;

  /** For reading a copy of a store. */
  public ErasedKeys(Staging staging, boolean isAttached) {
    this(staging, isAttached, clock -> clock, () -> false);
  }

  ErasedKeys(
      Staging staging,
      boolean isAttached,
      LongUnaryOperator tracesUntil,
      BooleanSupplier mayHaveLostOrders) {
    this.isAttached = isAttached;
    marks =
        staging.table(Spaces.META, Tables.Meta.ERASED_KEYS, ErasedKeys::keyOf, ErasureMark.CODEC);
    queue =
        staging.table(
            Spaces.META, Tables.Meta.ERASURE_QUEUE, ErasedKeys::keyOf, Timelines.NO_VALUE);
    unnamed = new UnnamedErasures(staging);
    progress = new ErasureProgress(staging, tracesUntil);
    eras = new Eras(staging, unnamed, mayHaveLostOrders);
    purges = staging.register(Spaces.META, Tables.Meta.PURGES, Codec.NUMBER, 0L);
    hasQueue = any();
  }

  private static byte[] keyOf(String name) {
    return Keys.of(new RowRef(0, name));
  }

  public boolean any() {
    return !progress.live().isEmpty();
  }

  public Eras eras() {
    return eras;
  }

  public ErasureProgress progress() {
    return progress;
  }

  /** Takes what a mandate has for it. Returns whether there may be more orders. */
  public boolean lacksSome(Lineage.Mandate mandate, long lossFoundAt) {
    if (mandate.purges() > purges.get()) {
      purges.set(mandate.purges());
    }
    if (mandate.erasure() != null && mandate.erasureAfter() == eras.taken()) {
      take(mandate.erasure(), lossFoundAt);
    }
    repeatableFrom = mandate.firstErasure() == 0 ? Long.MAX_VALUE : mandate.firstErasure();
    // After a loss, the coordinator may not yet know which orders this partition is left with.
    return mandate.erasure() != null
        || (lossFoundAt != 0 && mandate.erasureAfter() != eras.taken());
  }

  /** A part with tables waits for the database, which then {@linkplain #name names} its rows. */
  private void take(Part part, long lossFoundAt) {
    long stamp = part.stamp();
    eras.take(stamp);
    if (progress.of(stamp) != null) {
      return;
    }
    progress.begin(stamp, isAttached ? 1 : part.keys().size());
    if (isAttached) {
      unnamed.add(part);
    } else {
      part.keys().forEach(key -> mark(key, stamp, stamp < lossFoundAt, Heir.NONE));
    }
  }

  public UnnamedErasures unnamed() {
    return unnamed;
  }

  /** No order with an earlier stamp is given again. Null if that is not known. */
  public @Nullable Long repeatableFrom() {
    return repeatableFrom;
  }

  /**
   * An attached database has deleted an order's rows, and gives the next of their names. Returns
   * false for a repeat.
   */
  public boolean name(Sync.Erased page, long now) {
    long stamp = page.stamp();
    if (!unnamed.take(page)) {
      return false;
    }
    var heirs = new HashMap<RowName, Heir>();
    for (Sync.Heir heir : Objects.requireNonNullElse(page.heirs(), List.<Sync.Heir>of())) {
      heirs.put(heir.row(), Heir.of(heir.inserts()));
    }
    page.names()
        .forEach(row -> mark(nameOf(row), stamp, false, heirs.getOrDefault(row, Heir.NONE)));
    progress.named(page, now);
    return true;
  }

  /** Whether the cells under a name are another row's, so that only its history is erased. */
  public boolean hasHeir(String name) {
    ErasureMark mark = any() ? marks.get(name) : null;
    return mark != null && mark.heir().state() == Heir.State.HOLDS;
  }

  /** An insert under a name that has an heir is recorded, undone or reinstated. */
  public void noteInsert(String name, long number, boolean stands) {
    ErasureMark mark = requireNonNull(marks.get(name));
    marks.put(name, mark.with(mark.heir().withInsert(number, stands)));
  }

  /** A repair has left a row under such a name. If no later insert stands, it is the erased one. */
  public void foundRow(String name) {
    ErasureMark mark = requireNonNull(marks.get(name));
    if (mark.heir().inserts().isEmpty()) {
      marks.put(name, mark.with(mark.heir().ousted()));
      enqueue(name);
    }
  }

  private void mark(String name, long stamp, boolean repeated, Heir heir) {
    ErasureMark old = Objects.requireNonNullElse(marks.get(name), ErasureMark.NONE);
    marks.put(
        name,
        new ErasureMark(
            plus(old.stamps(), stamp),
            old.served(),
            old.erasures(),
            repeated,
            old.lastLate(),
            heir));
    enqueue(name);
  }

  private void enqueue(String name) {
    queue.put(name, true);
    hasQueue = true;
  }

  /** Some of the names whose rows have yet to be deleted, after one. */
  public List<String> queued(@Nullable String after, int limit) {
    if (!hasQueue) {
      return List.of();
    }
    char tag = Tables.Meta.ERASURE_QUEUE;
    byte[] from = Staging.tagged(tag, keyOf(after == null ? "" : after + "\0"));
    List<String> names =
        queue.scan(from, new byte[] {(byte) (tag + 1)}, limit).stream()
            .map(it -> Keys.row(Staging.untagged(it.key())).key())
            .toList();
    hasQueue = after != null || !names.isEmpty();
    return names;
  }

  /** Whether a key's rows have yet to be deleted. Until then nobody is shown them. */
  public boolean isQueued(String rowKey) {
    return hasQueue && queue.get(RowRef.partitionKey(rowKey)) != null;
  }

  /**
   * Whether an action has to wait, since an order that came before its request may yet delete what
   * it would write.
   */
  public boolean holdsUp(String key, Era era) {
    if (eras.awaitsOrderOf(era)) {
      return true;
    }
    ErasureMark mark = isQueued(key) ? marks.get(RowRef.partitionKey(key)) : null;
    return mark != null
        && !era.precedes(
            mark.stamps().get(Math.min(mark.served(), mark.stamps().size() - 1)), Position.END);
  }

  public boolean isMarked(String key) {
    return any() && marks.get(key) != null;
  }

  /** The actions that have left a key without a row, oldest first. */
  public List<Position> erasuresOf(String key) {
    ErasureMark mark = any() ? marks.get(key) : null;
    return mark == null ? List.of() : mark.erasures();
  }

  /** The last of those whose order came before the requests of an era, if any. */
  public @Nullable Position lastBefore(String key, Era era) {
    ErasureMark mark = any() ? marks.get(key) : null;
    if (mark == null) {
      return null;
    }
    // One erasure can serve several orders, so an earlier one's stamp is at most the one used here.
    for (int back = 1; back <= Math.min(mark.served(), mark.erasures().size()); back++) {
      Position erasure = mark.erasures().get(mark.erasures().size() - back);
      if (!era.precedes(mark.stamps().get(mark.served() - back), erasure)) {
        return erasure;
      }
    }
    return null;
  }

  /**
   * Whether a request that may have run in a lost history may have run there before its key's
   * erasure. Only the date in its idempotency key can show that it did not.
   */
  public boolean mayUndoAnErasure(String key, String idempotencyKey) {
    ErasureMark mark = any() ? marks.get(key) : null;
    return mark != null
        && mark.repeated()
        && DatedKeys.microsOf(idempotencyKey) <= mark.stamps().getLast();
  }

  /**
   * Whether a queued name has had its rows deleted for all its orders. It leaves the queue then.
   */
  public boolean dropIfServed(String name) {
    ErasureMark mark = requireNonNull(marks.get(name));
    if (!mark.isDue()) {
      queue.put(name, null); // Release 0.7.0 queued a key again after a late action.
    }
    return !mark.isDue();
  }

  /** An erasure has deleted some of a name's rows, or the last. */
  public void erased(String name, Action erasure, boolean isLast, boolean amidRepair) {
    ErasureMark old = requireNonNull(marks.get(name));
    if (isLast) {
      queue.put(name, null);
      List<Position> erasures = plus(old.erasures(), erasure.position());
      Heir heir = hasHeir(name) ? old.heir() : Heir.NONE;
      marks.put(
          name,
          new ErasureMark(
              old.stamps(), old.stamps().size(), erasures, old.repeated(), old.lastLate(), heir));
    }
    int rows = isAttached ? 0 : erasure.run().writes().size();
    for (long stamp : old.stamps()) {
      boolean ends = isLast && old.stamps().indexOf(stamp) >= old.served();
      progress.deleted(
          stamp,
          erasure.position().clock(),
          ends ? 1 : 0,
          stamp == old.stamps().getLast() ? rows : 0,
          ends && rows == 0 && !isAttached ? 1 : 0);
    }
    if (amidRepair) {
      progress.expose(old.stamps());
    }
  }

  /**
   * Takes an action that has just been given its position, live or in a replay. If an erasure of
   * its key lies between that and its request, it is returned as {@linkplain Action#erased erased}.
   */
  public Action placed(Action action) {
    if (action.isErasure() && !isAttached) {
      // History then tells which requests came before it, without the mark.
      return action.in(Era.after(requireNonNull(marks.get(action.key())).stamps().getLast()));
    }
    if (action.origin().cause() == null) {
      // A database's transaction has run before its position here, and comes with its era.
      return isAttached ? action : action.in(eras.of(action, isMarked(action.key())));
    }
    ErasureMark mark = any() ? marks.get(action.key()) : null;
    if (mark == null || mark.served() == 0) {
      return action;
    }
    Position erasure = mark.erasures().getLast();
    if (action.position().isBefore(erasure)
        || !action.rootEra().precedes(mark.stamps().get(mark.served() - 1), erasure)) {
      return action;
    }
    Position last = Position.max(mark.lastLate(), action.position());
    marks.put(
        action.key(),
        new ErasureMark(
            mark.stamps(), mark.served(), mark.erasures(), mark.repeated(), last, mark.heir()));
    mark.stamps().forEach(stamp -> progress.keptUntil(stamp, last.clock()));
    return action.asErased();
  }

  /** What is erased as one: a partition key, or a row of an attached database. */
  public String nameOf(RowRef row) {
    return isAttached && row.table() == Attached.CELLS
        ? nameOf(CellTable.Page.parse(row.key()).row())
        : RowRef.partitionKey(row.key());
  }

  public static String nameOf(RowName row) {
    return CellTable.Page.of(row, 0).ref().key();
  }

  /** Whether what a name had at a position is erased. */
  public boolean hides(String name, Position position) {
    ErasureMark mark = any() ? marks.get(name) : null;
    return mark != null
        && ((hasQueue && queue.get(name) != null)
            || isAtOrBefore(position, mark.erasures().getLast()));
  }

  /** The pieces that a replay adds to an erasure have its clock value and its issuer. */
  private static boolean isAtOrBefore(Position position, Position erasure) {
    return !erasure.isBefore(new Position(position.clock(), position.issuer(), ""));
  }

  /** Whether an attached database's transaction may have touched a row that is erased. */
  public boolean mayHaveRowsOf(Position transaction) {
    return isAttached && !progress.withCopiesFrom(transaction.clock()).isEmpty();
  }

  /** Whether the action at a position is erased, which one that came late is too. */
  public boolean hides(String key, Position action, Function<Position, @Nullable Revised> records) {
    if (hides(key, action)) {
      return true;
    }
    ErasureMark mark = any() ? marks.get(key) : null;
    Revised late = mark == null || mark.lastLate().isBefore(action) ? null : records.apply(action);
    return late != null && late.action().erased();
  }

  public boolean hides(Action action) {
    return action.erased() || hides(action.key(), action.position());
  }

  /** Another partition's draft is given what a row had at some point, and will keep that. */
  public void readAgain(RowRef row, Position point, long clock) {
    if (any() && hides(nameOf(row), point)) {
      List<Long> stamps = requireNonNull(marks.get(nameOf(row))).stamps();
      stamps.forEach(stamp -> progress.keptUntil(stamp, clock));
      progress.expose(stamps);
    }
  }

  /** A repair has drafted a key's actions from a position on. Returns the erasures after that. */
  public List<Position> drafted(String key, Position from) {
    if (isAttached && any()) {
      progress.expose(progress.withCopiesFrom(from.clock()));
    }
    ErasureMark mark = any() ? marks.get(key) : null;
    if (mark == null) {
      return List.of();
    }
    List<Position> later = mark.erasures().stream().filter(from::isBefore).toList();
    if (!later.isEmpty() || !mark.lastLate().isBefore(from)) {
      progress.expose(mark.stamps());
    }
    return later;
  }

  /**
   * Forgets some keys of the orders of which nothing is left from a clock value on. Returns whether
   * there may be more.
   */
  public boolean clear(long sweptBefore, long now) {
    List<Long> due = progress.dueForClearing(sweptBefore);
    if (due.isEmpty() || !queued(null, 1).isEmpty()) {
      return !due.isEmpty();
    }
    char tag = Tables.Meta.ERASED_KEYS;
    clearingFrom =
        marks.visitPage(
            clearingFrom != null && due.equals(clearing) ? clearingFrom : new byte[] {(byte) tag},
            new byte[] {(byte) (tag + 1)},
            MARKS_PER_TICK,
            found -> unmark(Keys.row(Staging.untagged(found.key())).key(), found.value(), due));
    clearing = due;
    if (clearingFrom == null) {
      progress.clear(due, now);
    }
    return clearingFrom != null;
  }

  private void unmark(String name, ErasureMark old, List<Long> stamps) {
    List<Long> rest = old.stamps().stream().filter(it -> !stamps.contains(it)).toList();
    if (rest.size() < old.stamps().size()) {
      marks.put(name, rest.isEmpty() ? null : old.with(rest, rest.size()));
    }
  }

  private static <T> List<T> plus(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
