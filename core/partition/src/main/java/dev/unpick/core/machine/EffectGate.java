package dev.unpick.core.machine;

import dev.unpick.core.control.Directive;
import dev.unpick.core.control.Outage;
import dev.unpick.core.flow.Flow;
import dev.unpick.core.loss.LastRestore;
import dev.unpick.core.outbox.Gate;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.outbox.OutboxHost;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.repair.Repairs;
import dev.unpick.core.state.Clock;
import dev.unpick.model.Position;
import dev.unpick.model.history.Revised;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A leader that may have missed something sends nothing until it has heard. It may have if it is
 * new, was paused, or has lost history. It has heard once the coordinator has answered a report
 * that it made afterwards, since an earlier directive may have waited in a socket.
 */
final class EffectGate implements Gate {
  /** Far more than a host leaves between two drains. */
  private static final long PAUSE_MICROS = 2_000_000;

  private final Parts parts;
  private final Clock clock;
  private final Repairs repairs;
  private final LastRestore lastRestore;
  private LongPredicate runsDeployment = _ -> true;
  private long deployment;
  private List<Directive.Drive> drives = List.of();

  /** The clock value in the last report that the coordinator has answered. */
  private long answeredClock = -1;

  private long awaitedClock;

  /** The clock value at which this leader had last caught up. */
  private long missedThrough;

  /** The epochs that it was drafting before it missed anything. */
  private Set<Long> known;

  /** Some effect has been found waiting for the coordinator since the last report. */
  private boolean holdsSome;

  private long ranAt;
  private long openAt;

  EffectGate(Parts parts, Repairs repairs, LastRestore lastRestore, long now) {
    this.parts = parts;
    clock = parts.clock();
    this.repairs = repairs;
    this.lastRestore = lastRestore;
    known = repairs.briefedEpochs();
    ranAt = now;
    openAt = now;
  }

  void checkDeploymentsWith(LongPredicate runs) {
    runsDeployment = runs;
  }

  /** Call it before each message and each drain. */
  boolean wasPaused(long now) {
    boolean wasPaused = Math.abs(now - ranAt) > PAUSE_MICROS;
    ranAt = now;
    if (wasPaused) {
      mayHaveMissed();
    }
    if (obstacle() == null) {
      openAt = now;
    }
    return wasPaused;
  }

  void mayHaveMissed() {
    if (hasHeard()) {
      known = repairs.briefedEpochs();
    }
    awaitedClock = clock.advance(clock.read() + 1);
  }

  /** Takes a directive that has been followed in full. */
  void heard(Directive directive) {
    if (!hasHeard()) {
      missedThrough = clock.read();
    }
    answeredClock = directive.answeredClock();
    deployment = directive.deployment();
    drives = directive.drafts();
  }

  /** Whether the next report should ask for a directive at once. */
  boolean awaitsAnswer() {
    return holdsSome || !hasHeard();
  }

  void reported() {
    holdsSome = false;
  }

  private boolean hasHeard() {
    return answeredClock >= awaitedClock;
  }

  @Override
  public @Nullable Obstacle obstacle() {
    if (!hasHeard()) {
      return Obstacle.COORDINATOR;
    }
    if (!runsDeployment.test(deployment)) {
      return Obstacle.DEPLOYMENT;
    }
    return lastRestore.holdsEffects() ? Obstacle.RESTORE : null;
  }

  @Override
  public long shutMicros() {
    return Math.max(0, ranAt - openAt);
  }

  /**
   * As {@link OutboxHost#holder}. A plan may have withdrawn a late call, or any action if this
   * leader had missed the plan, and word of that can still be on its way.
   */
  long holder(Position action, long earlier) {
    boolean isLate = earlier == Outbox.UNHEARD;
    boolean waits =
        isLate
            ? answeredClock < action.clock() || !areDraftedPast(action, Set.of())
            : action.clock() <= missedThrough && !areDraftedPast(action, known);
    if (waits && (isLate || earlier == 0)) {
      holdsSome = true;
      // The coordinator answers each clock value once, and an idle partition's stands still.
      clock.advance(answeredClock + 1);
      return Outbox.UNHEARD;
    }
    return repairs.holder(action, isLate ? 0 : earlier);
  }

  private boolean areDraftedPast(Position action, Set<Long> except) {
    return repairs.areDraftedPast(
        action,
        except,
        epoch -> drives.stream().anyMatch(it -> it.epoch() == epoch && isPast(it, action)));
  }

  /** A partition that the coordinator does not hear may withdraw it yet, or have done so. */
  private boolean isPast(Directive.Drive drive, Position action) {
    return action.isBefore(drive.draftedEverywhere())
        || (drive.outage() != null && isOutOfReach(drive.outage(), action));
  }

  private boolean isOutOfReach(Outage outage, Position position) {
    Outage.Clearance clearance = outage.clearance();
    boolean isCleared = clearance != null && position.isBefore(clearance.frontier());
    Revised action = isCleared ? parts.history().get(position) : null;
    if (clearance == null || action == null) {
      return false;
    }
    String handler = action.action().handler();
    Flow flow = parts.flows().since(outage.since()).of(handler);
    Set<String> absent = parts.catalog().servicesOf(outage.absent());
    return !clearance.reach().reaches(parts.service().name(), handler, flow, absent);
  }
}
