package dev.unpick.core.replay;

import dev.unpick.core.history.CounterShift;
import dev.unpick.core.history.Terms;
import dev.unpick.core.history.WideActions;
import dev.unpick.core.question.MovedCounter;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.StoredAction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One bounded step of making a key's draft history: its entries first, oldest first, and then its
 * rows. The entries of a large key go ahead, while it is still drafted, as they become final.
 *
 * @param rows empty unless the key is switching
 * @param progress how far the key has got with this
 * @param switched whether that is all of it
 * @param rest if only rows are left
 */
public record Publication(
    List<Published> entries,
    List<RowPatch> rows,
    Progress progress,
    Segment.Status status,
    boolean switched,
    @Nullable FinalRows rest) {
  // What storing one costs the partition's thread, in plain entries or rows.
  private static final int EFFECT_COST = 12;
  private static final int COUNTER_COST = 5;

  static final Comparator<RowRef> ROW_ORDER =
      (one, other) ->
          one.table() != other.table()
              ? one.table() - other.table()
              : one.key().compareTo(other.key());

  /**
   * How much of a key's draft is history.
   *
   * @param leastAddress of its entries that are history. Those of the key's earlier drafts are less
   * @param switching the draft is complete, and nothing may touch its cells until it has switched
   * @param lastRow in the order of tables and keys
   */
  public record Progress(
      Position stagedThrough, long leastAddress, boolean switching, @Nullable RowRef lastRow) {
    public static final Progress NONE = new Progress(Position.START, Long.MAX_VALUE, false, null);

    public static final Codec<Progress> CODEC =
        new Codec<>(
            (out, p) ->
                out.position(p.stagedThrough)
                    .number(p.leastAddress)
                    .flag(p.switching)
                    .optional(p.lastRow, Encoder::row),
            in -> new Progress(in.position(), in.number(), in.flag(), in.optional(Decoder::row)));

    public Progress withSwitching(boolean switches) {
      return new Progress(stagedThrough, leastAddress, switches, lastRow);
    }

    /** The least row that has not had its turn. */
    RowRef nextRow() {
      return lastRow == null
          ? new RowRef(0, "")
          : new RowRef(lastRow.table(), lastRow.key() + "\0");
    }

    public boolean hasSwitched(RowRef row) {
      return lastRow != null && ROW_ORDER.compare(row, lastRow) <= 0;
    }
  }

  /**
   * An entry that becomes history.
   *
   * @param undecided whether the action awaits a decision now, if that has changed or may have
   * @param held whether its outside effects were held for it
   */
  public record Published(
      Position position,
      RevisionRef ref,
      @Nullable Boolean undecided,
      boolean held,
      @Nullable Effects effects) {}

  /** An action's outside effects have changed. */
  public record Effects(Action action, List<Run.Effect> before, List<Run.Effect> after) {}

  /**
   * Takes a row from its recorded values to its repaired ones.
   *
   * @param change null if its live values are right
   * @param storedChars the size of the row as the job found it
   * @param swing a bound on how far its counters have moved
   * @param shifts of the counters that have differed anywhere
   * @param changed the cells that have differed anywhere
   */
  public record RowPatch(
      RowRef row,
      @Nullable Write change,
      long storedChars,
      long swing,
      List<CounterShift> shifts,
      long changed,
      List<MovedCounter> moved) {
    public long chars() {
      return storedChars
          + (change == null ? 0 : change.values().chars())
          + shifts.stream().mapToLong(CounterShift::bytes).sum();
    }
  }

  /** About what merging it takes, with a plain entry or row as 1. */
  public int cost() {
    int cost = 0;
    for (Published entry : entries) {
      cost += entry.effects == null ? 1 : EFFECT_COST;
    }
    for (RowPatch row : rows) {
      cost += 1 + COUNTER_COST * row.moved.size();
    }
    return cost;
  }

  /**
   * Unless the key is switching, only entries before the frontier go. What the last step knew of
   * the rest is handed on.
   */
  public static Publication of(
      KeyView view, Progress from, @Nullable FinalRows known, Position frontier, Quota quota) {
    var entries = new ArrayList<Published>();
    Position through = from.stagedThrough;
    long leastAddress = from.leastAddress;
    boolean complete = from.switching;
    for (KeyDraft.Placed next : view.draft.entriesAfter(through)) {
      if (quota.isSpent() || !(from.switching || next.position().isBefore(frontier))) {
        complete = false;
        break;
      }
      through = next.position();
      RevisionRef ref = next.entry().ref(view.setting.epoch());
      leastAddress = ref == null ? leastAddress : Math.min(leastAddress, ref.address());
      quota.spend(
          next.bytes() + (ref == null ? 0 : publish(view, through, next.entry(), ref, entries)));
    }
    var rows = new ArrayList<RowPatch>();
    RowRef lastRow = from.lastRow;
    boolean staged = complete;
    // Live actions wait for the first step, so it does not sort many rows.
    complete &= known != null || !view.draft.hasMoreRowsThan(view.setting.stageEntries());
    if (complete) {
      var drafted = new WideActions(view::drafted);
      for (DraftRow row : view.draft.finalRowsFrom(from.nextRow(), view.bench.store)) {
        if (Terms.isRange(row.ref)) {
          continue;
        }
        if (quota.isSpent()) {
          complete = false;
          break;
        }
        RowPatch patch =
            FinalRows.patch(row, view.setting, view.history(), view.bench.store, drafted);
        quota.spend(patch.chars());
        rows.add(patch);
        lastRow = row.ref;
      }
    }

    return new Publication(
        entries,
        rows,
        new Progress(through, leastAddress, from.switching, lastRow),
        view.draft.recount(through, view.setting.stageEntries()),
        complete,
        known == null && staged && !complete ? new FinalRows(view.draft, view.setting) : known);
  }

  /** Returns about how many bytes it holds. */
  static long publish(
      KeyView view, Position position, DraftEntry entry, RevisionRef ref, List<Published> to) {
    if (entry.is(DraftEntry.WAITS) && !view.setting.alone()) {
      throw new IllegalStateException(position + " is published while it waits for an answer");
    }
    Effects effects = null;
    long bytes = 0;
    if (entry.is(DraftEntry.CHANGES_EFFECTS)) {
      StoredAction stored = view.stored(position, null);
      Revised before = stored.revised();
      Revised after = Objects.requireNonNull(stored.plus(ref).revised());
      Run old = before == null ? Run.CANCELLED : before.current();
      effects = new Effects(after.action(), old.effects(), after.current().effects());
      bytes = old.outputChars() + after.current().outputChars();
    }
    Boolean undecided =
        entry.is(DraftEntry.UNDECIDED | DraftEntry.WAS_UNDECIDED)
            ? entry.is(DraftEntry.UNDECIDED)
            : null;
    to.add(new Published(position, ref, undecided, entry.is(DraftEntry.HAS_EFFECTS), effects));
    return bytes;
  }
}
