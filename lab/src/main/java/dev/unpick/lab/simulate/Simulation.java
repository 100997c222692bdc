package dev.unpick.lab.simulate;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.model.Catalog;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.oracle.Report;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One seed: traffic, orders and faults for a while, then healing, and then it must all end. */
final class Simulation {
  /** How long after healing every repair must be done and every client answered. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final Duration POLL = Duration.ofMillis(100);

  /** Longer than an outbox ever waits before it tries again. */
  private static final Duration RETRY_PAUSE = Duration.ofMinutes(61);

  /** Long enough for a small repair, or for the horizon to move. */
  private static final Duration A_WHILE = Duration.ofSeconds(3);

  private static final int OVERTAKING_MICROS = 2_000_000;
  private static final int RETRY_ROUNDS = 50;

  /** A usual run enters handlers a thousand times. */
  private static final int SPARE_STEPS = 200_000;

  /** Each action that is recorded, and each revision that is published, allows this many more. */
  private static final int STEPS_PER_RUN = 10;

  /** Otherwise a repair that publishes without end would pay for itself. */
  private static final int MOST_STEPS = 1_000_000;

  /**
   * Decoding an input and running its handler once. Clients retry without backing off, so this much
   * of each refusal is their work and not the engine's. How long they may be refused has its own
   * limit.
   */
  private static final int STEPS_PER_REFUSAL = 2;

  private final Dice dice;
  private final Set<Feature> features;
  private final MemoryCluster cluster;
  private final Weather weather;
  private final FlakyReceivers receivers;
  private final Faults faults;
  private final StrayHints strayHints;
  private final Rollout rollout;
  private final LateService lateService;
  private final Repairs repairs;
  private final Replicas replicas;
  private final Clients clients;
  private final OrdersAreAsGiven orders;
  private final OrdersInForce inForce;
  private final Desk desk;
  private final Reviewer reviewer;
  private final Operator operator;
  private final Lapsed lapsed;
  private final EffectsHappenOnce effects;
  private final StateEqualsSerialReplay replay;
  private final CompensationsWait waits;
  private final Losses losses;
  private final Setbacks setbacks;
  private final Outages outages;
  private final OutagesHoldUpLittle promptness;
  private final Set<String> everNamed = new HashSet<>();
  private final List<Checker> afterLoss;
  private final Supplier<List<Checker>> watchers;
  private List<Checker> checkers;

  /** Whether a loss may have yet to be noticed, or redone. */
  private boolean recovering;

  private long publishedInOutages;
  private long handlerSteps;
  private long allowedSteps = SPARE_STEPS;

  Simulation(long seed, Set<Feature> features) {
    dice = new Dice(seed, "run");
    this.features = features;
    var application = new Application(new Dice(seed, "application"), features);
    cluster = MemoryCluster.start(application.releases().getFirst(), settings());
    weather = new Weather(new Dice(seed, "weather"), features, cluster);
    receivers =
        new FlakyReceivers(new Dice(seed, "world"), features, application, cluster.receivers());
    faults = new Faults(new Dice(seed, "faults"), features, cluster);
    strayHints = new StrayHints(new Dice(seed, "hints"), cluster);
    rollout = new Rollout(new Dice(seed, "rollout"), application, cluster);
    lateService = new LateService(new Dice(seed, "late service"), cluster);
    repairs = new Repairs(cluster);
    losses = new Losses(() -> cluster.coordinator().store());
    replicas = new Replicas(application.catalog());
    effects = new EffectsHappenOnce(application, cluster, replicas, repairs, rollout, losses);
    setbacks = new Setbacks(new Dice(seed, "setbacks"), features, cluster, this::wentBack);
    outages = new Outages(new Dice(seed, "outages"), cluster);
    promptness = new OutagesHoldUpLittle(application, features, replicas, repairs);
    var inspector = cluster.inspector(Viewer.operator(Desk.OPERATOR));
    orders = new OrdersAreAsGiven(inspector, replicas, repairs);
    waits = new CompensationsWait(cluster, inspector, replicas, repairs);
    inForce = new OrdersInForce(cluster, replicas, repairs, orders);
    if (features.contains(Feature.RESUMED_COORDINATOR)) {
      repairs.onPublishing(inForce::note);
    }
    replay =
        new StateEqualsSerialReplay(
            application.catalog(), replicas, repairs, rollout, orders, effects, losses, inForce);
    var saved = new NoSavedWriteIsLost(cluster);
    lapsed = new Lapsed(cluster, losses);
    var listed = new QuestionsAreListed(inspector, replicas, rollout, lapsed);
    var verified =
        new RightRepairsVerify(new Dice(seed, "verify"), application.catalog(), cluster, repairs);
    afterLoss =
        List.of(
            losses,
            saved,
            new OnlyOrphansAreUndone(losses, replicas, repairs),
            new LossesAreTold(losses, replicas, repairs),
            new LostWorkIsNotSentAgain(cluster, losses),
            replay,
            effects,
            listed,
            verified);
    watchers =
        () ->
            List.of(
                losses,
                saved,
                new PublishedHistoryIsFinal(replicas, repairs),
                new OnlyTheClosureChanges(replicas, repairs),
                new RevokedAgentsAreBlocked(repairs, replicas),
                new SlipsAreToldFromEarlierWork(cluster, repairs),
                new LimitsHold(cluster, replicas, repairs, losses),
                new LiveWritesContinue(repairs, application.releases().getFirst(), everNamed),
                new PlansTakeNoNumbers(application.catalog(), repairs, cluster.timeline()::now),
                new CausesSortFirst(),
                new RelapsesAreCounted(replicas, repairs),
                new SumsAreExact(application, replicas),
                rollout,
                replay,
                effects,
                new CellsSwitchWhole(cluster, replicas, repairs),
                promptness,
                new StatusesOnlyMoveForward(cluster, repairs),
                waits,
                new SourcesAreWhole(cluster, inspector, replicas, losses),
                orders,
                new FixesByHandAreListed(application, cluster, inspector, replicas, repairs),
                listed,
                new ReportsAreExact(cluster, inspector, replicas, repairs),
                verified);
    checkers = watchers.get();
    clients =
        new Clients(new Dice(seed, "clients"), features, application, cluster, this::answered);
    desk = new Desk(new Dice(seed, "desk"), features, cluster, orders);
    reviewer = new Reviewer(new Dice(seed, "reviewer"), inspector, repairs, orders, lapsed);
    operator =
        new Operator(new Dice(seed, "operator"), features, cluster, repairs, desk, this::ordered);
    cluster.setConditions(weather);
    cluster.setReceiver(
        attempt -> {
          if (!recovering) {
            waits.attempted(attempt);
          }
          return receivers.attempt(attempt);
        });
    cluster.onCommit(this::committed);
    cluster.onDispatch(waits::dispatched);
    cluster.network().setTap(this::sent);
  }

  /**
   * The features of each of a seed's runs. Old damage gets a run of its own, since deployments and
   * a late service begin meanwhile, before any order or fault can meet them. So do turns, which
   * leave half of the partitions out of the storm.
   */
  static List<Set<Feature>> runsOf(long seed) {
    Set<Feature> drawn = Feature.draw(new Dice(seed, "features"));
    Set<Feature> fresh = EnumSet.copyOf(drawn);
    return fresh.removeAll(EnumSet.of(Feature.OLD_DAMAGE, Feature.TURNS))
        ? List.of(fresh, drawn)
        : List.of(drawn);
  }

  private Settings settings() {
    Settings usual = Settings.defaults("simulation");
    boolean tiny = features.contains(Feature.TINY_CACHES);
    return new Settings(
        usual.cluster(),
        usual.retention(),
        tiny ? dice.oneOf(1, 2, 8) : usual.cacheEntries(),
        dice.oneOf(1, 2, 8, usual.sliceSteps()),
        () -> handlerSteps++);
  }

  private void ordered(Control order) {
    outages.ordered();
    if (order instanceof Control.Revoke revoke) {
      revoke.revocations().forEach(it -> everNamed.add(it.principal()));
    }
    checkers.forEach(checker -> checker.ordered(order));
  }

  private void answered(Checker.Exchange exchange) {
    checkers.forEach(checker -> checker.answered(exchange));
    if (exchange.command() instanceof Command.Invoke
        && exchange.reply() instanceof Reply.Refused refusal
        && refusal.problem() == Problem.UNDER_REPAIR) {
      handlerSteps -= STEPS_PER_REFUSAL;
    }
  }

  private void sent(int from, int to, byte[] message) {
    Envelope envelope = Envelope.CODEC.decode(message);
    checkers.forEach(checker -> checker.sent(from, to, envelope));
    if (features.contains(Feature.STRAY_HINTS) && !faults.isStopped()) {
      strayHints.imitate(from, to, envelope);
    }
  }

  private void committed(int group, Batch batch) {
    if (handlerSteps > allowedSteps) {
      throw new Violation(
          EverythingEnds.class, "The work has no bound, at " + cluster.timeline().now() + repairs);
    }
    if (group == Catalog.COORDINATOR) {
      repairs.committed(batch).stream()
          .filter(_ -> !recovering)
          .forEach(done -> checkers.forEach(checker -> checker.repairDone(done)));
    } else {
      Batch whole = replicas.committed(group, batch);
      long revisions = whole.puts().stream().filter(put -> put.space() == Spaces.REVISED).count();
      if (revisions > 0
          && repairs.publishing().stream()
              .anyMatch(it -> outages.awaySince() <= repairs.of(it.id()).createdAt)) {
        publishedInOutages += revisions;
      }
      allowedSteps += STEPS_PER_RUN * (batch.records().size() + revisions);
      allowedSteps = Math.min(allowedSteps, MOST_STEPS);
      checkers.forEach(checker -> checker.committed(group, whole));
    }
  }

  /**
   * Until all is at rest again little is judged, since a repair can be done before a loss is
   * noticed.
   */
  private void wentBack(Group group) {
    if (group.number() == Catalog.COORDINATOR) {
      repairs.wentBack();
    } else {
      replicas.wentBack(group);
    }
    inForce.wentBack(group.number());
    checkers = afterLoss;
    recovering = true;
    long lastClock =
        group.log().stream()
            .flatMap(batch -> batch.records().stream())
            .mapToLong(Batch.Append::clock)
            .max()
            .orElse(0);
    orders.wentBack(group.number(), lastClock);
    checkers.forEach(checker -> checker.wentBack(group.number(), lastClock));
  }

  /** Throws a {@link Violation}, or whatever the engine throws. */
  Coverage run() {
    long stormMicros = dice.oneOf(200_000, 400_000, 800_000);
    // No call waits for its code for weeks.
    boolean deploysInOutage =
        !features.contains(Feature.RETENTION)
            && features.containsAll(EnumSet.of(Feature.LONG_OUTAGES, Feature.DEPLOYMENTS))
            && dice.percent(50);
    if (features.contains(Feature.DEPLOYMENTS) && !deploysInOutage) {
      rollout.start(stormMicros);
    }
    if (features.contains(Feature.LATE_SERVICE)) {
      lateService.start(stormMicros);
    }
    clients.seed();

    if (features.contains(Feature.OLD_DAMAGE)) {
      doDamageAndPause(stormMicros / 2);
    }
    if (features.contains(Feature.RETENTION)) {
      storm(stormMicros / 2);
      letWeeksPass();
    }
    if (features.contains(Feature.RESUMES) || features.contains(Feature.RESTORES)) {
      goBackAmidAStorm(stormMicros);
    }
    if (features.contains(Feature.LONG_OUTAGES)) {
      liveThroughOutages(stormMicros, deploysInOutage);
    }
    storm(stormMicros);
    if (recovering) {
      recovering = false;
      checkers = Stream.concat(afterLoss.stream(), watchers.get().stream()).distinct().toList();
      storm(stormMicros / 2);
    }
    for (int i = dice.oneOf(0, 0, 1, 3) + (features.contains(Feature.REVOKED_DECIDERS) ? 3 : 0);
        i > 0;
        i--) {
      operator.giveAnyOrder();
      comeToRest();
    }
    reviewer.undoSomeFixes();
    comeToRest();
    reviewer.closeAll();
    if (!effectsOnTheirWay().isEmpty()) {
      receivers.requireBackOff(cluster.timeline());
    }
    for (int i = 0; i < RETRY_ROUNDS; i++) {
      if (!effectsOnTheirWay().isEmpty()) {
        cluster.timeline().jump(RETRY_PAUSE);
      } else if (!waits.releaseAll()) {
        break;
      }
      comeToRest();
    }
    if (!effectsOnTheirWay().isEmpty()) {
      throw new Violation(
          EverythingEnds.class,
          "Neither settled nor with a person: " + effectsOnTheirWay() + repairs);
    }
    if (losses.any()) {
      effects.allowForLosses();
    }
    lapsed.read(reviewer.inspector());

    checkers.forEach(Checker::ended);
    Report report = replay.report();
    return new Coverage(
        report.actions(),
        report.changedActions(),
        report.decisions(),
        repairs.all().size(),
        faults.count() + setbacks.count() + outages.count(),
        publishedInOutages,
        repairs.views().stream()
            .filter(RepairView::overtakes)
            .filter(
                it -> it.partitions().stream().anyMatch(share -> share.tally().actionCount() > 0))
            .count());
  }

  private List<EffectId> effectsOnTheirWay() {
    return cluster.partitions().stream()
        .map(group -> Outbox.reading(group.store(), cluster.catalog(), group.number()))
        .flatMap(outbox -> outbox.onTheirWay().stream())
        .toList();
  }

  /** Afterwards the groups that went back are about to return. */
  private void goBackAmidAStorm(long micros) {
    cluster.timeline().runFor(POLL);
    setbacks.strikeWithin(micros);
    rage(micros);
    clients.stop();
    cluster.timeline().runFor(Setbacks.HALT.minus(micros, ChronoUnit.MICROS));
  }

  /** Afterwards the last absent services have just returned. */
  private void liveThroughOutages(long micros, boolean deploys) {
    work(micros);
    outages.arm();
    rage(micros);
    for (int turn = dice.oneOf(1, 1, 1, 2, 3); turn > 0; turn--) {
      letOnlyTheOutageLast();
      repairs.publishing().forEach(operator::perhapsStop);
      if (deploys && turn == 1) {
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
    outages.end();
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

  private void rage(long micros) {
    weather.worsen();
    clients.start();
    faults.start();
    if (features.contains(Feature.TURNS)) {
      faults.takeTurns(micros);
    }
    operator.start(micros);
    cluster.timeline().runFor(Duration.of(micros, ChronoUnit.MICROS));
    if (features.contains(Feature.OVERTAKING)) {
      clients.slowDown();
      operator.keepOrdering(OVERTAKING_MICROS);
      cluster.timeline().runFor(Duration.of(OVERTAKING_MICROS, ChronoUnit.MICROS));
    }
    faults.stop();
  }

  private void storm(long micros) {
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
  private void doDamageAndPause(long micros) {
    work(micros);
    clients.keepReceipts();
    long pause = Limits.LOOKUP_AGE_MICROS / dice.oneOf(1, 1, 2);
    cluster.timeline().jump(Duration.of(pause, ChronoUnit.MICROS));
  }

  /** Afterwards the history so far is only old, or past repair, or gone. */
  private void letWeeksPass() {
    boolean amidOrders = features.contains(Feature.EXPIRY_AMID_ORDERS);
    if (amidOrders) {
      for (int round = dice.between(1, 3); round > 0; round--) {
        clearInbox();
        cluster.timeline().jump(RETRY_PAUSE);
        comeToRest();
      }
      if (dice.percent(60)) {
        operator.revokeAndLeave();
        cluster.timeline().runFor(A_WHILE);
        clearInbox();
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

  private void clearInbox() {
    reviewer.closeAll();
    desk.clearInbox(effects::left);
  }

  /** Waits until a whole quiet spell has passed with nothing open before or after it. */
  private void comeToRest() {
    BooleanSupplier nothingOpen =
        () ->
            clients.waiting() + operator.waiting() == 0
                && faults.areMended()
                && setbacks.areOver()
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
