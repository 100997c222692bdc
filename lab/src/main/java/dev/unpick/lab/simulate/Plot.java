package dev.unpick.lab.simulate;

import dev.unpick.model.Limits;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The stretches that a {@link Simulation} is made of: storms, outages, pauses and waits. */
record Plot(
    Dice dice,
    Set<Feature> features,
    MemoryCluster cluster,
    Weather weather,
    FlakyReceivers receivers,
    Faults faults,
    Rollout rollout,
    Setbacks setbacks,
    Outages outages,
    Restarts restarts,
    Clients clients,
    Operator operator,
    PrivacyDesk privacy,
    Repairs repairs,
    OutagesHoldUpLittle promptness,
    WorkAfterRepairsGoesOn aftermath,
    Runnable inboxClearer) {
  /** How long after healing every repair must be done and every client answered. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final Duration POLL = Duration.ofMillis(100);

  /** Longer than an outbox ever waits before it tries again. */
  static final Duration RETRY_PAUSE = Duration.ofMinutes(61);

  /** Long enough for a small repair, or for the horizon to move. */
  private static final Duration A_WHILE = Duration.ofSeconds(3);

  private static final int OVERTAKING_MICROS = 2_000_000;
  private static final int MOST_RESTARTS = 8;

  /**
   * The work after a repair has this many restarts of services for each step, and so many seconds.
   */
  private static final int RESTARTS_PER_STEP = 12;

  private static final Duration TIME_PER_STEP = Duration.ofSeconds(30);
  private static final int STEPS_AFTER_REPAIRS = 3;

  /** Afterwards the groups that went back are about to return. */
  void goBackAmidAStorm(long micros) {
    cluster.timeline().runFor(POLL);
    setbacks.strikeWithin(micros);
    rage(micros);
    clients.stop();
    cluster.timeline().runFor(Setbacks.HALT.minus(micros, ChronoUnit.MICROS));
  }

  /** Afterwards the last absent services have just returned. */
  void liveThroughOutages(long micros, boolean deploys) {
    boolean catchesUpSlowly = outages.endsSlowly();
    boolean deploysAfterwards = deploys && catchesUpSlowly;
    work(micros);
    outages.arm();
    rage(micros);
    for (int turn = dice.oneOf(1, 1, 1, 2, 3); turn > 0; turn--) {
      letOnlyTheOutageLast();
      repairs.publishing().forEach(operator::perhapsStop);
      if (deploys && turn == 1 && !deploysAfterwards) {
        rollout.start(micros);
      }
      if (deploys || dice.percent(40)) {
        rage(micros);
        letOnlyTheOutageLast();
      }
      if (turn > 1) {
        outages.takeTurns();
      }
    }
    if (catchesUpSlowly) {
      catchUpSlowly(micros, deploysAfterwards);
    } else {
      outages.end();
    }
  }

  /** The absent are back and serve, but do not draft. New code then meets the outage's guards. */
  private void catchUpSlowly(long micros, boolean deploys) {
    outages.endWithoutDrafting(A_WHILE);
    if (deploys) {
      rollout.start(micros);
    }
    clients.start();
    clients.slowDown();
    cluster.timeline().runFor(A_WHILE);
    clients.stop();
    cluster.timeline().runFor(POLL);
  }

  /** Afterwards the last restarts are under way. A loss comes while repairs are held up by them. */
  void liveThroughRestarts(long micros, boolean deploys, boolean goesBack) {
    work(micros);
    restarts.startWithin(micros);
    rage(micros);
    for (int turns = dice.between(0, 5); turns > 0; turns--) {
      letOnlyRestartsGoOn(1);
    }
    repairs.publishing().forEach(operator::perhapsStop);
    if (deploys) {
      rollout.start(micros);
    }
    if (goesBack) {
      goBackAmidAStorm(micros);
    } else if (deploys || dice.percent(40)) {
      rage(micros);
    }
    letOnlyRestartsGoOn(MOST_RESTARTS);
    // After a loss two partitions must meet, and an outbox that lacks its code does nothing.
    for (int step = 0;
        step < STEPS_AFTER_REPAIRS && !goesBack && !rollout.hasEverLostARelease();
        step++) {
      aftermath.watch(this::orderAmidRestartsUntil);
    }
    restarts.stop();
  }

  /** An order comes with every other restart of a service. */
  private void orderAmidRestartsUntil(BooleanSupplier done) {
    long end = cluster.timeline().now() + TimeUnit.MICROSECONDS.convert(TIME_PER_STEP);
    for (int turn = 0;
        !done.getAsBoolean() && (turn < RESTARTS_PER_STEP || cluster.timeline().now() < end);
        turn++) {
      if (turn % 2 == 0) {
        operator.giveAnyOrder();
      }
      int next = restarts.ofServices() + 1;
      await(() -> restarts.ofServices() >= next);
    }
  }

  /** Until no repair is open, or so many more services have gone down. */
  private void letOnlyRestartsGoOn(int most) {
    weather.heal();
    clients.slowDown();
    int last = restarts.ofServices() + most;
    await(() -> !repairs.anyOpen() || restarts.ofServices() >= last);
  }

  private void letOnlyTheOutageLast() {
    weather.heal();
    clients.slowDown();
    if (dice.percent(30)) {
      clients.stop();
    }
    BooleanSupplier calm =
        () ->
            operator.waiting() == 0
                && faults.areMended()
                && !outages.isDue()
                && !rollout.isUnderway();
    await(calm);
    operator.approveEverything();
    await(calm);
    Runnable stretch = () -> cluster.timeline().runFor(OutagesHoldUpLittle.PATIENCE);
    // Nobody knows what a release declared once its copies are lost.
    if (!rollout.hasEverLostARelease()) {
      promptness.watch(outages.absent(), stretch);
    } else {
      stretch.run();
    }
    clients.stop();
    cluster.timeline().runFor(POLL);
  }

  /** Afterwards an agent that did nothing wrong has been let in again, amid a slow repair. */
  void raiseAFalseAlarm(long micros) {
    work(micros);
    List<String> suspects = dice.shuffled(Clients.SUSPECTS);
    operator.revokeSince(suspects.getFirst(), cluster.timeline().now());
    comeToRest();
    weather.worsen();
    operator.revokeSince(suspects.getLast(), 0);
    cluster.timeline().runFor(POLL);
    operator.reinstate(suspects.getFirst());
    clients.start();
    clients.slowDown();
    cluster.timeline().runFor(Duration.of(OVERTAKING_MICROS, ChronoUnit.MICROS));
    weather.heal();
    clients.stop();
    comeToRest();
  }

  /** Afterwards some partitions have missed the stop of a patch, and a later repair. */
  void stopAPatchUnheard() {
    List<Group> partitions = dice.shuffled(cluster.partitions());
    List<Group> away = partitions.subList(0, Math.max(1, partitions.size() * 2 / 3));
    away.getFirst().stop(0);
    operator.applyAPatch();
    cluster.timeline().runFor(A_WHILE);
    away.forEach(group -> group.stop(0));
    operator.stopAllAndAmend();
    cluster.timeline().runFor(A_WHILE);
    away.forEach(Group::start);
    comeToRest();
  }

  private void rage(long micros) {
    weather.worsen();
    clients.start();
    faults.start();
    if (features.contains(Feature.TURNS)) {
      faults.takeTurns(micros);
    }
    operator.start(micros);
    if (features.contains(Feature.ERASURES)) {
      privacy.eraseWithin(micros);
    }
    cluster.timeline().runFor(Duration.of(micros, ChronoUnit.MICROS));
    if (features.contains(Feature.OVERTAKING)) {
      clients.slowDown();
      operator.keepOrdering(OVERTAKING_MICROS);
      cluster.timeline().runFor(Duration.of(OVERTAKING_MICROS, ChronoUnit.MICROS));
    }
    faults.stop();
  }

  void storm(long micros) {
    rage(micros);
    weather.heal();
    receivers.heal();
    if (features.contains(Feature.ENDLESS_TRAFFIC)) {
      List<Repairs.Life> open = repairs.all();
      await(() -> repairs.all().stream().filter(open::contains).noneMatch(Repairs.Life::isOpen));
    }
    clients.stop();
    comeToRest();
  }

  private void work(long micros) {
    clients.start();
    cluster.timeline().runFor(Duration.of(micros, ChronoUnit.MICROS));
    clients.stop();
    comeToRest();
  }

  /** Afterwards the history so far is about as old as a look-up may be, or older. */
  void doDamageAndPause(long micros) {
    work(micros);
    clients.keepReceipts();
    long pause = Limits.LOOKUP_AGE_MICROS / dice.oneOf(1, 1, 2);
    cluster.timeline().jump(Duration.of(pause, ChronoUnit.MICROS));
  }

  /** Afterwards the history so far is only old, or past repair, or gone. */
  void letWeeksPass() {
    boolean amidOrders = features.contains(Feature.EXPIRY_AMID_ORDERS);
    if (amidOrders) {
      for (int round = dice.between(1, 3); round > 0; round--) {
        inboxClearer.run();
        cluster.timeline().jump(RETRY_PAUSE);
        comeToRest();
      }
      if (dice.percent(60)) {
        operator.revokeAndLeave();
        cluster.timeline().runFor(A_WHILE);
        inboxClearer.run();
        cluster.timeline().runFor(A_WHILE);
      }
    }
    int hours = dice.oneOf(-24, 2, 48, 240);

    cluster.timeline().jump(cluster.settings().retention().plusHours(hours));
    if (amidOrders) {
      cluster.timeline().runFor(A_WHILE);
      operator.regretOldOrders();
    }
    comeToRest();
  }

  /** Waits until a whole quiet spell has passed with nothing open before or after it. */
  void comeToRest() {
    BooleanSupplier nothingOpen =
        () ->
            clients.waiting() + operator.waiting() + privacy.waiting() == 0
                && faults.areMended()
                && setbacks.areOver()
                && restarts.areOver()
                && !rollout.isUnderway()
                && !repairs.anyOpen();
    long deadline = cluster.timeline().now() + TimeUnit.MICROSECONDS.convert(PATIENCE);
    long known;
    do {
      await(nothingOpen);
      known = repairs.all().size();
      cluster.settle();
    } while (repairs.all().size() > known && cluster.timeline().now() < deadline);
    EverythingEnds.require(repairs.all().size() == known, cluster, repairs, clients);
  }

  private void await(BooleanSupplier condition) {
    for (long polls = PATIENCE.dividedBy(POLL); polls > 0 && !condition.getAsBoolean(); polls--) {
      operator.closeQuestionsThatHoldEffects();
      operator.approveEverything();
      cluster.timeline().runFor(POLL);
    }
    EverythingEnds.require(condition.getAsBoolean(), cluster, repairs, clients);
  }
}
