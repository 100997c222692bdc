package dev.unpick.core.repair;

import dev.unpick.core.exec.Source;
import dev.unpick.core.history.Terms;
import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Frame;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.Message;
import dev.unpick.core.state.Register;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Problem;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What an attempt does about live actions and reads: it warns them, refuses them or queues them.
 */
final class LiveGuard {
  private final RepairAttempt attempt;
  private final long number;
  private final Parts parts;
  private final OpenKeys keys;
  private final RepairQueue queue;
  private final Notices notices;
  private final Publisher publisher;
  private final HandFixes handFixes;
  private final Register<Position> frontier;

  /** The lanes with amendments whose calls have had to wait for a seal. */
  private final Set<Delivery.Lane> sealedLanes = new HashSet<>();

  /** Their amendments stay final, though the calls may have to wait for another seal. */
  private final Set<Position> finalCalls = new HashSet<>();

  LiveGuard(
      RepairAttempt attempt,
      long number,
      Parts parts,
      OpenKeys keys,
      RepairQueue queue,
      Notices notices,
      Publisher publisher,
      HandFixes handFixes,
      Register<Position> frontier) {
    this.attempt = attempt;
    this.number = number;
    this.parts = parts;
    this.keys = keys;
    this.queue = queue;
    this.notices = notices;
    this.publisher = publisher;
    this.handFixes = handFixes;
    this.frontier = frontier;
  }

  /** What a reader elsewhere must be told about some cells at a read point, if anything. */
  Frame.@Nullable Suspicion suspicion(RowRef row, long cells, Position point) {
    long wrong;
    if (row.table() == RowRef.ANSWERS) {
      wrong = attempt.drafts().isUnpublished(Position.parse(row.key())) ? cells : 0;
    } else {
      wrong = cells & suspectCells(row, point);
    }
    long circulating = attempt.fence().circulating(row, cells);
    return (wrong | circulating) == 0
        ? null
        : new Frame.Suspicion(
            number, wrong, circulating, publisher.partial().seal().covers(keyOf(row)));
  }

  private @Nullable OpenKey keyOf(RowRef row) {
    OpenKeys.Marked mark = keys.mark(row);
    return mark == null ? null : mark.key();
  }

  /** The cells of a row whose published values at a read point may be wrong. */
  private long suspectCells(RowRef row, Position point) {
    OpenKeys.Marked mark = keys.mark(row);
    if (mark == null || !Objects.requireNonNull(mark.key().status).first().isBefore(point)) {
      return 0;
    }
    if (point.clock() >= parts.clock().read() || mark.wrong() == mark.changed()) {
      return mark.wrong();
    }
    // Readers' needless questions could keep the key's queue from emptying, so that it never
    // switched.
    boolean areRightByThen =
        Objects.requireNonNull(mark.key().status).last().isBefore(point)
            && parts
                    .history()
                    .next(Terms.row(row), Terms.writes(mark.changed() & ~mark.wrong()), point)
                == null;
    return areRightByThen ? mark.wrong() : mark.changed();
  }

  /**
   * Returns whether another partition may be given wrong cells. One that the coordinator does not
   * wait for has to join first. An idle one refuses what has read them, which could take long
   * unless the repair is sealed.
   */
  boolean warned(int reader, RowRef row, long wrong) {
    if (wrong == 0 || !attempt.isActive()) {
      return true;
    }
    OpenKey key = keyOf(row);
    publisher.hurry(key);
    if (publisher.partial().seal().covers(key)) {
      return true; // The reader is told not to use them.
    }
    boolean joins = attempt.mustJoin(reader);
    if (joins
        && (attempt.fence().seal().holds() || (attempt.overtakes() && attempt.isApplying()))) {
      return false;
    }
    // Under a seal it has promised to send nothing of its own accord.
    if (joins
        || (attempt.isApplying() && !attempt.overtakes() && !attempt.fence().seal().holds())) {
      notices.wake(reader, row, Cells.first(wrong), frontier.get());
    }
    return true;
  }

  /** Null unless history may be ahead of the row. */
  @Nullable Unswitched unswitched(RowRef row) {
    return publisher.unswitched(row);
  }

  Taint inspect(Run run, Function<Reads.Remote, List<Frame.Suspicion>> told) {
    return new Taint(keys, attempt.fence(), notices, number, frontier.get(), run, told);
  }

  /** Returns whether the wrong rows that a run met have switched, so that it can run again. */
  boolean switchRows(Taint taint) {
    return taint.switchRows(publisher);
  }

  @Nullable Problem refusal(
      Taint taint, Action action, Run run, Function<Source, Run> again, boolean amended, long now) {
    if (taint.isWrong() && (!attempt.isActive() || isSealedAgainst(action))) {
      // The frontier may already have passed this partition's clock.
      return taint.hasStaleReceipt() ? Problem.STALE_RECEIPT : Problem.UNDER_REPAIR;
    }
    if (isAheadOfAnAddedCall(action) && !taint.meetsSwitch()) {
      // The frontier passes its parent without it, and it then runs with its final input.
      return action.origin() instanceof Origin.Called call
              && !attempt.isFinal(call.parent())
              && couldSpoilASwitch(action, run, taint, amended)
          ? Problem.UNDER_REPAIR
          : null;
    }
    boolean sealed =
        sealsLaneOf(action) || meetsSeal(taint) || couldSpoilASwitch(action, run, taint, amended);
    boolean waits =
        attempt
                .fence()
                .stops(
                    action, run, taint, sealed, amended, !attempt.isFinal(publisher.order()), now)
            || (action.origin() instanceof Origin.Request
                && !run.isDone()
                && (taint.mayHaveFailed(() -> Retrial.failsOnAnyValues(parts, keys, run, again))
                    || new AbsentCallers(parts.history(), publisher.partial().awaited())
                        .mayHaveWritten(action.key(), run.reads())));
    if (waits) {
      publisher.hurry(taint.key());
      taint.misreadElsewhere().stream()
          .filter(it -> it.partition() == parts.id())
          .forEach(it -> publisher.hurry(keyOf(it.row())));
    }
    return waits ? Problem.UNDER_REPAIR : null;
  }

  /**
   * Whether a call that the seal must let in is to be left to the replay, since its live run could
   * put a wrong value into what has switched. Only code that was deployed since has such calls.
   */
  boolean leavesToReplay(Taint taint, Action action, Run run, boolean amended) {
    return !run.isCancelled()
        && !action.isErasure()
        && isAheadOfAnAddedCall(action)
        && couldSpoilASwitch(action, run, taint, amended);
  }

  /**
   * Whether a waiting call is to run as it has been amended. One that has only waited for an absent
   * service runs as it was sent, so that the repair lists what it changes.
   */
  boolean isFinal(Delivery.Lane lane, Message.CallChange amendment) {
    if (sealedLanes.contains(lane) && publisher.partial().isFinal(amendment)) {
      finalCalls.add(amendment.position());
    }
    return attempt.isFinal(amendment.position()) || finalCalls.contains(amendment.position());
  }

  private boolean meetsSeal(Taint taint) {
    PartialSeal partial = publisher.partial().seal();
    return taint.isWrong()
        && (attempt.fence().seal().holds()
            || partial.covers(taint.key())
            || taint.meetsSourcesSeal()
            || taint.misreadElsewhere().stream()
                .anyMatch(it -> !it.cited() && partial.cameAfter(it.point())));
  }

  /** Once all drafts are final, the seal covers what is left. A refused request stays refused. */
  private boolean couldSpoilASwitch(Action action, Run run, Taint taint, boolean amended) {
    PartialSeal seal = publisher.partial().seal();
    SwitchGuard guard = publisher.partial().guard();
    if (!(seal.holds() || guard.isOn())
        || attempt.fence().seal().isFinal()
        || (action.origin() instanceof Origin.Request && !run.isDone())) {
      return false;
    }
    OpenKey key = seal.holds() ? keys.find(action.key()) : null;
    boolean aboutToSwitch = key != null && key.status != null && seal.covers(key);
    boolean stops =
        (seal.covers(null) && guard.waitsForClearance(action, run, aboutToSwitch))
            || (amended && guard.mayWriteWhatHasSwitched(action, run))
            || guard.couldSpoil(action, run, taint.hasMisread(), aboutToSwitch);
    if (stops && aboutToSwitch) {
      publisher.hurry(key);
    } else if (stops) {
      publisher.partial().stopped(action, run);
    }
    return stops;
  }

  /** The seal waits for such an action, so nothing that lasts until the switch may hold it up. */
  private boolean isAheadOfAnAddedCall(Action action) {
    if (!attempt.fence().seal().isPending()) {
      return false;
    }
    Set<Delivery.Lane> lanes = attempt.amendments().lanesWithAddedCalls();
    return action.origin() instanceof Origin.Called call
        ? lanes.contains(new Delivery.Lane(call.source(), action.key()))
        : action.isErasure() && lanes.stream().anyMatch(it -> it.key().equals(action.key()));
  }

  /** A call for which an amendment waits can make work, though it reads nothing wrong. */
  private boolean sealsLaneOf(Action action) {
    boolean pending = attempt.fence().seal().isPending() || publisher.partial().seal().holds();
    if (!pending || !(action.origin() instanceof Origin.Called call)) {
      return false;
    }
    var lane = new Delivery.Lane(call.source(), action.key());
    if (!attempt.amendments().lanes().contains(lane)) {
      return false;
    }
    sealedLanes.add(lane);
    return true;
  }

  /** Whether it must not grow. Calls pass while one that it has amended may be behind them. */
  private boolean isSealedAgainst(Action action) {
    return attempt.overtakes()
        && (action.origin() instanceof Origin.Request || attempt.amendments().isEmpty());
  }

  /** A live action has been committed. It has a taint if it has to be drafted. */
  void ran(Action action, @Nullable Taint taint) {
    if (taint != null) {
      attempt.touch();
      taint.join(action, queue);
    }
    if (publisher.partial().guard().isOn()) {
      publisher.partial().guard().ran(action, taint != null && taint.hasMisread());
    }
    if (publisher.hasPublished() || !attempt.isApplying()) {
      handFixes.ran(action);
    }
    keys.ran(action, parts.schema());
  }
}
