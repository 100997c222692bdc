package dev.unpick.core.question;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/**
 * A counter that a repair has moved. It stands for the adds that went the same way while it was
 * wrong. Those are read from the history's index when somebody asks, so a busy counter costs a
 * repair no more than a quiet one.
 *
 * @param shift by how much its live value has changed
 * @param upFrom where it first was too low, or the end
 * @param downFrom where it first was too high, or the end
 * @param until where a set has made it right for good, or the end
 * @param switchedClock no action before this found the repaired value
 * @param matches the adds of just an amount that it moved by, oldest first
 * @param isListed whether it has any add to show
 */
public record MovedCounter(
    RowRef row,
    int cell,
    long shift,
    Position upFrom,
    Position downFrom,
    Position until,
    long switchedClock,
    List<Position> matches,
    boolean isListed)
    implements ListEntry {
  static final int TAG = 1;

  @Override
  public String name() {
    return row.key();
  }

  @Override
  public long firstClock() {
    return Position.min(upFrom, downFrom).clock();
  }

  @Override
  public int likely() {
    return matches.size();
  }

  /** Whether it was wrong at a position, in a way that an add of this sign would have mended. */
  private boolean covers(Position position, long amount) {
    return amount != 0
        && !position.isBefore(amount > 0 ? upFrom : downFrom)
        && position.isBefore(until);
  }

  /** The same, if that was because of an earlier action. */
  public boolean wasWrongBefore(Position position, long amount) {
    return covers(position, amount) && !position.equals(amount > 0 ? upFrom : downFrom);
  }

  /** What a run adds to it. */
  public long amountOf(Run run) {
    return Write.amountOf(run.write(row), cell);
  }

  /**
   * Whether it stands for an action's add, as a repair has left that. It does not if the repair has
   * mended the add itself, or has asked about the action because that cited the counter. Nor does
   * an insert count that is still one.
   */
  public boolean standsFor(Revised revised, long repair) {
    Action action = revised.action();
    Revision before = Revised.never(action).standing();
    Revision after = revised.standing();
    boolean touched = false;
    for (Revision revision : revised.revisions()) {
      touched |= revision.repair() == repair;
      before = touched ? before : revision;
      after = revision.repair() == repair ? revision : after;
    }
    long first = amountOf(action.run());
    long left = amountOf(after.run());
    long had = amountOf(before.run());
    boolean isBack = had == 0 && Long.signum(left) == Long.signum(first);
    return covers(action.position(), first)
        && !action.isPosted()
        && !(isCreatedBy(action.run()) && isCreatedBy(after.run()))
        && (left == first || left == had || isBack)
        && !(touched
            && after.doubt() != null
            && after.doubt().cause() == Doubt.Cause.CITED_READ_CHANGED
            && isCitedBy(action));
  }

  private boolean isCreatedBy(Run run) {
    Write write = run.write(row);
    return write != null && write.isWholeRow();
  }

  private boolean isCitedBy(Action action) {
    return action.run().reads().citations().stream()
        .anyMatch(
            read ->
                read.partition() == action.position().partition()
                    && read.row().equals(row)
                    && Cells.has(read.mask(), cell));
  }

  public MovedCounter listed(Collection<Position> moreMatches) {
    var all = new TreeSet<>(matches);
    all.addAll(moreMatches);
    return new MovedCounter(
        row, cell, shift, upFrom, downFrom, until, switchedClock, List.copyOf(all), true);
  }

  MovedCounter endingAt(long clock) {
    return new MovedCounter(
        row,
        cell,
        shift,
        upFrom,
        downFrom,
        Position.min(until, Position.after(clock)),
        switchedClock,
        matches,
        isListed);
  }

  /** Live actions that met wrong values can make one repair switch a key several times. */
  public MovedCounter then(MovedCounter later) {
    var both =
        new MovedCounter(
            row,
            cell,
            shift + later.shift,
            Position.min(upFrom, later.upFrom),
            Position.min(downFrom, later.downFrom),
            Position.max(until, later.until),
            switchedClock,
            matches,
            isListed);
    return later.isListed ? both.listed(later.matches) : both;
  }

  @Override
  public void write(Encoder out) {
    out.count(TAG)
        .row(row)
        .count(cell)
        .signed(shift)
        .position(upFrom)
        .position(downFrom)
        .position(until)
        .number(switchedClock)
        .list(matches, Encoder::position)
        .flag(isListed);
  }

  static MovedCounter read(Decoder in) {
    return new MovedCounter(
        in.row(),
        in.count(),
        in.signed(),
        in.position(),
        in.position(),
        in.position(),
        in.number(),
        in.list(Decoder::position),
        in.flag());
  }
}
