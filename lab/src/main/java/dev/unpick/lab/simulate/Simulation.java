package dev.unpick.lab.simulate;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.model.Catalog;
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
import dev.unpick.testkit.MemoryNodes;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One seed: traffic, orders and faults for a while, then healing, and then it must all end. */
final class Simulation {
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
  private final Application application;
  private final MemoryCluster cluster;
  private final Plot plot;
  private final FlakyReceivers receivers;
  private final Faults faults;
  private final StrayHints strayHints;
  private final ReviewsEnd reviews;
  private final Rollout rollout;
  private final LateService lateService;
  private final Repairs repairs;
  private final Grants grants = new Grants();
  private final Replicas replicas;
  private final Clients clients;
  private final OrdersAreAsGiven orders;
  private final OrdersInForce inForce;
  private final Desk desk;
  private final Reviewer reviewer;
  private final Operator operator;
  private final PrivacyDesk privacy;
  private final Lapsed lapsed;
  private final EffectsHappenOnce effects;
  private final StateEqualsSerialReplay replay;
  private final CompensationsWait waits;
  private final Losses losses;
  private final ResumesAreFailovers failovers;
  private final Setbacks setbacks;
  private final Outages outages;
  private final Restarts restarts;
  private final boolean exports;
  private final Set<String> everNamed = new HashSet<>();
  private final List<Checker> afterLoss;
  private final Supplier<List<Checker>> watchers;
  private List<Checker> checkers;

  /** Whether a loss may have yet to be noticed, or redone. */
  private boolean recovering;

  private Optional<Trace> trace = Optional.empty();
  private long publishedInOutages;
  private long handlerSteps;
  private long allowedSteps = SPARE_STEPS;

  Simulation(long seed, Set<Feature> features) {
    dice = new Dice(seed, "run");
    this.features = features;
    application = new Application(new Dice(seed, "application"), features);
    cluster = MemoryCluster.start(application.releases().getFirst(), settings());
    var weather = new Weather(new Dice(seed, "weather"), features, cluster);
    var nodes = new Dice(seed, "nodes");
    MemoryNodes hosts = nodes.percent(75) ? cluster.network().useNodes(nodes.between(1, 3)) : null;
    receivers =
        new FlakyReceivers(new Dice(seed, "world"), features, application, cluster.receivers());
    faults = new Faults(new Dice(seed, "faults"), features, cluster, hosts);
    strayHints = new StrayHints(new Dice(seed, "hints"), cluster);
    reviews = new ReviewsEnd(cluster.timeline());
    rollout = new Rollout(new Dice(seed, "rollout"), application, cluster);
    lateService = new LateService(new Dice(seed, "late service"), cluster);
    repairs = new Repairs(cluster);
    losses = new Losses(() -> cluster.coordinator().store());
    replicas = new Replicas(application.catalog());
    var inspector = cluster.inspector(Viewer.operator(Desk.OPERATOR));
    privacy = new PrivacyDesk(new Dice(seed, "privacy"), cluster);
    var erased = new ErasedStaysErased(cluster, inspector, replicas, privacy, repairs);
    var named = new OnlyNamedKeysAreErased(cluster, privacy);
    effects =
        new EffectsHappenOnce(
            application, cluster, replicas, repairs, rollout, losses, erased::wasErased);
    failovers = new ResumesAreFailovers(cluster.coordinator(), inspector, repairs);
    setbacks =
        new Setbacks(new Dice(seed, "setbacks"), features, cluster, this::wentBack, this::resumed);
    exports = new Dice(seed, "exports").percent(70);
    outages = new Outages(new Dice(seed, "outages"), cluster);
    restarts = new Restarts(new Dice(seed, "restarts"), cluster);
    var promptness = new OutagesHoldUpLittle(application, features, replicas, repairs);
    orders = new OrdersAreAsGiven(inspector, replicas, repairs, privacy::mayHaveErased);
    waits = new CompensationsWait(cluster, inspector, replicas, repairs);
    inForce = new OrdersInForce(cluster, replicas, repairs, orders);
    if (features.contains(Feature.RESUMED_COORDINATOR)) {
      repairs.onPublishing(inForce::note);
    }
    replay =
        new StateEqualsSerialReplay(
            application.catalog(), replicas, repairs, rollout, orders, effects, losses, inForce);
    var saved = new NoSavedWriteIsLost(cluster);
    var numbers = new NoNumberIsIssuedTwice();
    lapsed = new Lapsed(cluster, losses);
    var listed = new QuestionsAreListed(inspector, replicas, rollout, lapsed);
    var verified =
        new RightRepairsVerify(new Dice(seed, "verify"), application.catalog(), cluster, repairs);
    afterLoss =
        List.of(
            losses,
            saved,
            numbers,
            erased,
            named,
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
                numbers,
                erased,
                named,
                new PublishedHistoryIsFinal(replicas, repairs),
                new OnlyTheClosureChanges(replicas, repairs),
                new RevokedAgentsAreBlocked(cluster, repairs, replicas),
                new SlipsAreToldFromEarlierWork(cluster, repairs),
                new LimitsHold(cluster, replicas, repairs, losses, grants),
                liveWrites(),
                new PlansTakeNoNumbers(application.catalog(), repairs, cluster.timeline()::now),
                new CausesSortFirst(),
                new OnlyPublishedPatchesHold(replicas, repairs),
                new RelapsesAreCounted(replicas, repairs),
                new SumsAreExact(application, replicas, repairs, rollout),
                new CountersMoveAsShown(application.catalog(), replicas, repairs),
                new MoneyStartsFromTheLedger(application, replicas, repairs, losses),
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
                new ReportsAreExact(cluster, inspector, replicas, repairs, losses),
                verified);
    checkers = watchers.get();
    clients =
        new Clients(new Dice(seed, "clients"), features, application, cluster, this::answered);
    desk = new Desk(new Dice(seed, "desk"), features, cluster, orders);
    reviewer = new Reviewer(new Dice(seed, "reviewer"), inspector, repairs, orders, lapsed);
    operator =
        new Operator(new Dice(seed, "operator"), features, cluster, repairs, desk, this::ordered);
    operator.onConfirmed(failovers::confirmed);
    plot =
        new Plot(
            dice,
            features,
            cluster,
            weather,
            receivers,
            faults,
            rollout,
            setbacks,
            outages,
            restarts,
            clients,
            operator,
            privacy,
            repairs,
            promptness,
            new WorkAfterRepairsGoesOn(cluster, repairs, reviews),
            this::clearInbox);
    cluster.setConditions(weather);
    cluster.setReceiver(
        attempt -> {
          if (!recovering) {
            waits.attempted(attempt);
          }
          return receivers.attempt(attempt);
        });
    cluster.onCommit(this::committed);
    cluster.onDispatch(
        attempt -> {
          waits.dispatched(attempt);
          erased.begun(attempt);
        });
    cluster.onStranded(erased::begun);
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
        this::handlerStep);
  }

  MemoryCluster cluster() {
    return cluster;
  }

  /** Has the run tell what happens in it. */
  Simulation traced(Consumer<String> out) {
    trace = Optional.of(new Trace(cluster, repairs, out));
    return this;
  }

  private void handlerStep() {
    handlerSteps++;
    trace.ifPresent(Trace::handlerStep);
  }

  private void ordered(Control order) {
    trace.ifPresent(it -> it.ordered(order));
    outages.ordered();
    failovers.ordered(order);
    if (order instanceof Control.Revoke revoke) {
      revoke.revocations().forEach(it -> everNamed.add(it.principal()));
    }
    checkers.forEach(checker -> checker.ordered(order));
  }

  private void answered(Checker.Exchange exchange) {
    trace.ifPresent(it -> it.answered(exchange));
    checkers.forEach(checker -> checker.answered(exchange));
    if (exchange.command() instanceof Command.Invoke
        && exchange.reply() instanceof Reply.Refused refusal
        && refusal.problem() == Problem.UNDER_REPAIR) {
      handlerSteps -= STEPS_PER_REFUSAL;
    }
  }

  private void sent(int from, int to, byte[] message) {
    Envelope envelope = Envelope.CODEC.decode(message);
    trace.ifPresent(it -> it.sent(from, envelope));
    checkers.forEach(checker -> checker.sent(from, to, envelope));
    reviews.sent(envelope);
    if (features.contains(Feature.STRAY_HINTS) && !faults.isStopped()) {
      strayHints.imitate(from, to, envelope);
    }
  }

  private void committed(int group, Batch batch) {
    trace.ifPresent(it -> it.committed(group, batch));
    if (handlerSteps > allowedSteps) {
      throw new Violation(
          EverythingEnds.class, "The work has no bound, at " + cluster.timeline().now() + repairs);
    }
    if (group == Catalog.COORDINATOR) {
      if (failovers.isRebuilding()) {
        failovers.rebuilt(batch).forEach(done -> checkers.forEach(it -> it.repairDone(done)));
        return;
      }
      // A step of a repair that ends during a recovery may leave after that, and is then judged.
      List<Checker> told = recovering ? List.of(waits) : checkers;
      repairs.committed(batch).forEach(done -> told.forEach(checker -> checker.repairDone(done)));
      grants.committed(batch, cluster.coordinator().store(), repairs);
    } else {
      reviews.committed(group, batch);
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

  private void resumed(List<Batch> lostLog) {
    trace.ifPresent(it -> it.wentBack(Catalog.COORDINATOR));
    failovers.resumed(lostLog);
  }

  /**
   * Until all is at rest again no repair's result is judged, since one can be done before a loss is
   * noticed.
   */
  private void wentBack(Group group) {
    trace.ifPresent(it -> it.wentBack(group.number()));
    if (group.number() == Catalog.COORDINATOR) {
      repairs.wentBack();
      if (!features.contains(Feature.RESTORES)) {
        privacy.forgetOrders();
      }
    } else {
      replicas.wentBack(group);
    }
    inForce.wentBack(group.number());
    checkers = Stream.concat(afterLoss.stream(), watchersOfRecovery()).toList();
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

  /** They judge single commits and answers, and forget what came before the loss. */
  private Stream<Checker> watchersOfRecovery() {
    Stream<Checker> always =
        Stream.of(
            PublishedHistoryIsFinal.whoeverAdds(replicas),
            new RevokedAgentsAreBlocked(cluster, repairs, replicas),
            new LimitsHold(cluster, replicas, repairs, losses, grants),
            new PlansTakeNoNumbers(application.catalog(), repairs, cluster.timeline()::now),
            new CausesSortFirst(),
            new StatusesOnlyMoveForward(cluster, repairs));
    // Partitions rightly refuse writes for orders that the coordinator has lost.
    return repairs.hasGoneBack() ? always : Stream.concat(always, Stream.of(liveWrites()));
  }

  private Checker liveWrites() {
    return new LiveWritesContinue(
        repairs,
        application.releases().getFirst(),
        name -> (repairs.anyIsLost() && everNamed.contains(name)) || failovers.mayBar(name),
        losses);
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
      plot.doDamageAndPause(stormMicros / 2);
    }
    if (features.contains(Feature.RETENTION)) {
      plot.storm(stormMicros / 2);
      plot.letWeeksPass();
    }
    boolean goesBack = features.contains(Feature.RESUMES) || features.contains(Feature.RESTORES);
    if (features.contains(Feature.RESTARTS)) {
      plot.liveThroughRestarts(stormMicros, deploysInOutage, goesBack);
    } else if (goesBack) {
      plot.goBackAmidAStorm(stormMicros);
    }
    if (features.contains(Feature.MISTAKES)) {
      plot.raiseAFalseAlarm(stormMicros);
      plot.stopAPatchUnheard();
    }
    if (features.contains(Feature.LONG_OUTAGES) && !features.contains(Feature.RESTARTS)) {
      plot.liveThroughOutages(stormMicros, deploysInOutage);
    }
    plot.storm(stormMicros);
    if (recovering) {
      recovering = false;
      checkers = Stream.concat(afterLoss.stream(), watchers.get().stream()).distinct().toList();
      if (exports && !application.changesKinds() && effectsOnTheirWay().isEmpty()) {
        new Exports(cluster).handIn();
      }
      plot.storm(stormMicros / 2);
    }
    for (int i = dice.oneOf(0, 0, 1, 3) + (features.contains(Feature.REVOKED_DECIDERS) ? 3 : 0);
        i > 0;
        i--) {
      operator.giveAnyOrder();
      plot.comeToRest();
    }
    reviewer.undoSomeFixes();
    plot.comeToRest();
    reviewer.closeAll();
    if (!effectsOnTheirWay().isEmpty()) {
      receivers.requireBackOff(cluster.timeline());
    }
    for (int i = 0; i < RETRY_ROUNDS; i++) {
      if (!effectsOnTheirWay().isEmpty()) {
        reviews.await();
        cluster.timeline().jump(Plot.RETRY_PAUSE);
      } else if (!waits.releaseAll()) {
        break;
      }
      plot.comeToRest();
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

    if (features.contains(Feature.ONLY_THE_COORDINATOR)) {
      failovers.ended();
    }
    checkers.forEach(Checker::ended);
    Report report = replay.report();
    return new Coverage(
        report.actions(),
        report.changedActions(),
        report.decisions(),
        repairs.all().size(),
        faults.count() + setbacks.count() + outages.count() + restarts.count(),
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

  private void clearInbox() {
    reviewer.closeAll();
    desk.clearInbox(effects::left);
  }
}
