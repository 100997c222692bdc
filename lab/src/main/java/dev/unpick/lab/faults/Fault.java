package dev.unpick.lab.faults;

import dev.unpick.model.Enums;
import java.io.IOException;

/** The faults, and how often each is drawn. {@link Strike} carries them out. */
enum Fault {
  KILL(10, Reach.REPLICA, Strike::kill),
  PAUSE(5, Reach.REPLICA, Strike::pause),
  SLOW_LEADER(1, Reach.REPLICA, strike -> new Slowdown(strike).process()),
  SLOW_LEADER_DISK(1, Reach.REPLICA, strike -> new Slowdown(strike).disk()),
  RESTART(3, Reach.REPLICA, Strike::restart),
  POWER_CUT(3, Reach.REPLICA, Strike::cutPower),
  PARTITION(5, Reach.REPLICA, Strike::partition),
  ONE_WAY_PARTITION(4, Reach.REPLICA, Strike::partitionOneWay),
  BROKEN_LINK(2, Reach.REPLICA, Strike::breakOneLink),
  WIPED_DISK(2, Reach.REPLICA, Strike::wipe),
  TROUBLED_REFILL(2, Reach.MAJORITY, Strike::troubleRefill),
  OLD_DISK(3, Reach.MAJORITY, Strike::rollBack),
  CORRUPT_FILE(3, Reach.REPLICA, Strike::corrupt),
  FULL_DISK(3, Reach.REPLICA, Strike::fillDisk),
  CLOCK_JUMP(2, Reach.REPLICA, Strike::jumpClock),
  ROLLING_RESTART(1, Reach.EACH_IN_TURN, Strike::restartInTurn),
  MOVE(2, Reach.PLACEMENT, strike -> new Move(strike).move()),
  REPLACE(1, Reach.PLACEMENT, strike -> new Move(strike).replace()),
  RESIZE(1, Reach.PLACEMENT, strike -> new Move(strike).resize()),
  /** It is never drawn. {@link Nemesis} brings it once, with a rolling restart of every group. */
  ADD_SERVICE(0, Reach.EACH_IN_TURN, Strike::restartInTurn),
  /** It is never drawn either. After that one, {@link Nemesis} rolls out release after release. */
  DEPLOY(0, Reach.EACH_IN_TURN, Strike::restartInTurn),
  SERVICE_DOWN(2, Reach.MAJORITY, Strike::takeServiceDown),
  /** {@link Nemesis} brings it to every partition of a service, and checks what goes on. */
  LONG_OUTAGE(3, Reach.SERVICE, Strike::takeServiceDown),
  /**
   * {@link Nemesis} brings it at most once, and kills a node at some stage of it. It is drawn only
   * if it is named, since its checks take half of a usual run. See journal/coordinated-restart.md.
   */
  UPGRADE(10, Reach.CLUSTER, Strike::kill),
  BLACKOUT(2, Reach.MAJORITY, Strike::cutAllPower),
  GONE_FOR_GOOD(1, Reach.MAJORITY, Strike::resumeWithout),
  DELAY_AND_LOSS(2, Reach.WEATHER, Strike::degradeLinks),
  SLOW_DISK(2, Reach.WEATHER, Strike::slowDisk),
  CLOCK_SKEW(1, Reach.WEATHER, Strike::skewClock);

  /** What a fault takes away. */
  enum Reach {
    /** One replica of its groups, which must go on taking writes. */
    REPLICA,
    /** Every replica of its groups, but only one at a time. */
    EACH_IN_TURN,
    /** At most one replica at a time, while the cluster file is changed. */
    PLACEMENT,
    /** More than that, for a while. No more than one replica ever loses data. */
    MAJORITY,
    /** All of one service and no other, which takes a process for each replica. */
    SERVICE,
    /** Every node at once. */
    CLUSTER,
    /** Only speed or the right time, so it can come on top of any other fault. */
    WEATHER
  }

  /** Does the damage, waits, and ends what will not end by itself. */
  @FunctionalInterface
  interface Course {
    void run(Strike strike) throws IOException;
  }

  final int weight;
  final Reach reach;

  @SuppressWarnings("ImmutableEnumChecker") // A reference to a method.
  final Course course;

  Fault(int weight, Reach reach, Course course) {
    this.weight = weight;
    this.reach = reach;
    this.course = course;
  }

  boolean needsShim() {
    return this == FULL_DISK
        || this == CLOCK_JUMP
        || this == SLOW_DISK
        || this == SLOW_LEADER_DISK
        || this == CLOCK_SKEW;
  }

  @Override
  public String toString() {
    return Enums.word(this);
  }
}
