package dev.unpick.lab.faults;

import dev.unpick.backup.Window;
import dev.unpick.client.RefusedException;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.lab.bench.Disaster;
import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.bench.NightWorkload;
import dev.unpick.lab.bench.RepairClock;
import dev.unpick.lab.bench.Testbed;
import dev.unpick.lab.load.Acknowledgements;
import dev.unpick.lab.load.ClientGateway;
import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import dev.unpick.lab.tidewell.Everyday;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.api.DatedKeys;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Page;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * {@code lab faults --restores}. Round after round, nodes are killed amid traffic, repairs and a
 * deployment. Then every disk is lost, and the cluster is restored to some moment of that round.
 */
final class RestoreRun implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration HELD = Duration.ofSeconds(3);
  private static final int REPEATS_AT_ONCE = 64;

  private record Answer(String key, Task task, long atMicros) {}

  private final FaultOptions options;
  private final Testbed bed;
  private final NightWorkload workload;
  private final Terminal terminal;
  private final Figures figures = new Figures();
  private final SplittableRandom random;
  private final Logbook logbook;
  private final NodeApi api;
  private final Health health;
  private final Machines machines;
  private final Topology topology;
  private final Disaster disaster;
  private final Acknowledgements acknowledgements = new Acknowledgements("none");
  private final NavigableSet<Long> amidRepairs = new ConcurrentSkipListSet<>();
  private final List<Span> lostTimes = new ArrayList<>();
  private final Set<Long> approvedSinceRestore = ConcurrentHashMap.newKeySet();
  private final AtomicLong needlessApprovals = new AtomicLong();
  private int restores;
  private int restoresAmidRepairs;
  private long repeats;
  private long heldEffects;

  RestoreRun(FaultOptions options, Testbed bed, NightWorkload workload, Terminal terminal)
      throws IOException, InterruptedException {
    this.options = options;
    this.bed = bed;
    this.workload = workload;
    this.terminal = terminal;
    random = new SplittableRandom(options.seed);
    logbook =
        new Logbook(Files.newBufferedWriter(bed.folder().resolve("logbook.txt")), terminal::warn);
    api = new NodeApi(bed.cluster());
    health = new Health(api, bed, logbook);
    machines = new Machines(bed, logbook);
    topology = machines.topology();
    Files.createDirectory(bed.folder().resolve(Disaster.FOLDER));
    disaster = Disaster.of(bed);
  }

  Figures run() throws IOException {
    startNodes();
    Span span = Span.starting(Span.nowMicros(), options.length());
    try (ClientGateway gateway = bed.gateway(1)) {
      do {
        terminal.progress("Round " + (restores + 1));
        playRound(gateway);
      } while (span.contains(Span.nowMicros()));
    }
    awaitRest();
    List<RepairView> repairs = bed.repairs();
    topology.nodes().parallelStream().forEach(machines::stop);
    terminal.progress("Checking the stores and the receivers");
    RestoreAudit.judge(bed, repairs, lostTimes, acknowledgements, figures, terminal::warn);
    Replicas.compare(bed, topology.groups(), logbook);
    NodeLogs.judge(bed.folder().resolve("logs"), logbook);
    Stream.of(Violation.UNEXPECTED_EXITS, Violation.INTERNAL_ERRORS, Violation.DIVERGED_REPLICAS)
        .forEach(kind -> figures.error(kind.field(), logbook.count(kind)));
    return figures
        .error("needless_approvals", needlessApprovals.get())
        .error("discarded_repairs", repairs.stream().filter(RestoreRun::wasDropped).count())
        .put("restores", restores)
        .put("restores_amid_repairs", restoresAmidRepairs)
        .put("repeated_writes", repeats)
        .put("held_effects", heldEffects)
        .put("repairs", repairs.size());
  }

  /** A restore notes the orders that it has lost in a discarded record, which rules on nothing. */
  private static boolean wasDropped(RepairView repair) {
    return !RepairClock.isDone(repair)
        && !(repair.rulings().isEmpty() && repair.orders().getFirst().command().equals("lost"));
  }

  private void playRound(ClientGateway gateway) throws IOException {
    long start = Span.nowMicros();
    await(
        "The backup has not caught up",
        () -> disaster.latest().filter(it -> it.latestMicros() > start).isPresent());
    // Dated keys show that this round's requests are no repeats of an earlier one's.
    var own = new Acknowledgements(DatedKeys.of(Instant.now(), "round" + restores));
    acknowledgements.include(own);
    var answers = new ConcurrentLinkedQueue<Answer>();
    Gateway noting =
        (task, key) ->
            gateway
                .perform(task, key)
                .whenComplete(
                    (result, _) -> {
                      if (result instanceof Gateway.Saved) {
                        answers.add(new Answer(key, task, Span.nowMicros()));
                      }
                    });
    var ordering = new Loops();
    var isOpen = new AtomicBoolean(true);
    long began = Span.nowMicros();
    Span lost;
    try (var _ = new LoadGenerator(noting, own).start(traffic(began, isOpen::get), began, 1)) {
      ordering.start(POLL, this::keepRepairing);
      deployByKills();
      ordering.stop();
      isOpen.set(false);
      lost = loseEverything(began);
    } finally {
      ordering.abandon();
    }

    List<Answer> inDoubt = answers.stream().filter(it -> lost.contains(it.atMicros)).toList();
    inDoubt.forEach(it -> own.withdraw(it.key));
    repeats +=
        inDoubt.stream()
            .gather(
                Gatherers.mapConcurrent(
                    REPEATS_AT_ONCE, it -> gateway.perform(it.task, it.key).join()))
            .filter(Gateway.Saved.class::isInstance)
            .count();
    release(lost.toMicros());
  }

  private Schedule traffic(long now, BooleanSupplier isOpen) {
    String name = "round" + restores;
    Schedule all =
        Schedule.all(
            new Everyday(workload.firm(), name).live(options.rate, now),
            restores == 0
                ? workload.onDamage(options.rate, now)
                : Latecomer.estimates(name, options.seed, options.rate, now));
    return (from, to, sink) -> {
      if (isOpen.getAsBoolean()) {
        all.between(from, to, sink);
      }
    };
  }

  /** Revokes and reinstates the pricing agent in turn, so that a lost order is soon given again. */
  private void keepRepairing() {
    try {
      long asked = Span.nowMicros();
      List<RepairView> repairs = UnpickClient.await(bed.operator().list(Long.MAX_VALUE, 100));
      approveAgain(repairs);
      Optional<RepairView> last =
          repairs.stream()
              .filter(it -> it.rulings().stream().anyMatch(Ruling.OnPrincipal.class::isInstance))
              .findFirst();
      if (last.isPresent() && !RepairClock.isDone(last.get())) {
        amidRepairs.add(asked);
      } else if (last.isPresent() && last.get().rulings().getFirst() instanceof Ruling.Revoke) {
        UnpickClient.await(bed.operator().reinstate(Firm.PRICING_AGENT, "A fault run", true));
      } else {
        String since = Instant.EPOCH.plus(workload.sinceMicros(), ChronoUnit.MICROS).toString();
        var target = new Orders.Target(Firm.PRICING_AGENT, since, null);
        UnpickClient.await(
            bed.operator().revoke(new Orders.Revoke(List.of(target), "A fault run", true)));
      }
    } catch (RefusedException e) {
      logbook.note("An order was refused: " + e.getMessage());
    }
  }

  /**
   * A restore may have lost what a repair had spent of its limits, so it asks again, once. Any
   * other request is an error, and is granted only so that the run ends.
   */
  private void approveAgain(List<RepairView> repairs) {
    try {
      for (RepairView repair : repairs.reversed()) {
        if (repair.state() == RepairView.State.NEEDS_APPROVAL) {
          UnpickClient.await(bed.operator().apply(repair.id(), "A fault run", null));
          boolean wasOpen =
              !lostTimes.isEmpty() && repair.createdMicros() <= lostTimes.getLast().toMicros();
          if (!wasOpen || !approvedSinceRestore.add(repair.id())) {
            logbook.note("No restore explains why this asked for approval: " + repair);
            needlessApprovals.incrementAndGet();
          }
        }
      }
    } catch (RefusedException e) {
      logbook.note("An approval was refused: " + e.getMessage());
    }
  }

  /** The first round adds a service, and each later one gives it new code. */
  private void deployByKills() throws IOException {
    Loops.sleep(Duration.ofMillis(random.nextInt(1000, 4000)));
    if (topology.listsLatecomer()) {
      topology.deployNext();
    } else {
      topology.addLatecomer();
    }
    var nodes = new ArrayList<>(topology.nodes());
    Collections.shuffle(nodes, random);
    for (NodeSpec node : nodes) {
      machines.supervise();
      logbook.note("Killing " + node.name());
      machines.kill(node);
      Loops.sleep(Duration.ofMillis(random.nextInt(2000)));
      machines.start(node);
      awaitWhole(
          topology.groups().stream().filter(it -> restores > 0 || !Topology.isLate(it)).toList());
    }
    Loops.sleep(Duration.ofMillis(random.nextInt(6000)));
  }

  /** Returns the time from the cut until no old node ran. */
  private Span loseEverything(long notBefore) throws IOException {
    machines.supervise();
    machines.cutPower(topology.nodes(), random);
    disaster.loseDisks();
    Window window = disaster.latest().orElseThrow();
    long earliest = Math.max(notBefore, window.earliestMicros());
    if (window.latestMicros() <= earliest) {
      throw new CommandFailure("The backup stood still for a whole round, at " + window);
    }
    List<Long> repairing = List.copyOf(amidRepairs.subSet(earliest, window.latestMicros()));
    long cut =
        switch (random.nextInt(repairing.isEmpty() ? 2 : 4)) {
          case 0 -> window.latestMicros();
          case 1 -> random.nextLong(earliest, window.latestMicros());
          default -> Loops.pick(repairing, random);
        };
    logbook.note("Every disk is lost. Restoring " + Words.exactTime(cut));
    disaster.restore(ClusterFile.read(topology.fileOf(topology.nodes().getFirst())), cut);
    restores++;
    restoresAmidRepairs += repairing.contains(cut) ? 1 : 0;
    Span lost = Span.since(cut);
    lostTimes.add(lost);
    approvedSinceRestore.clear();
    startNodes();
    return lost;
  }

  private void release(long heldSinceMicros) throws IOException {
    Loops.sleep(HELD);
    heldEffects +=
        Page.all(paging -> UnpickClient.await(bed.operator().effectsOpenAtRestore(paging))).size();
    figures.error("sent_while_held", RestoreAudit.sentSince(bed, heldSinceMicros));
    disaster.release();
  }

  private void startNodes() throws IOException {
    for (NodeSpec node : topology.nodes()) {
      Disks.unlink(node.data());
      machines.start(node);
    }
    awaitWhole(topology.groups());
  }

  private void awaitWhole(List<GroupSpec> groups) {
    if (!health.awaitWhole(groups)) {
      throw new CommandFailure("The cluster did not recover.");
    }
  }

  /** Effects that await a person stay, since nobody answers. A discarded repair is an error. */
  private void awaitRest() {
    for (int look = 0; look < 3; look++) {
      await(
          "The last repairs have not ended",
          () -> {
            List<RepairView> repairs = bed.repairs();
            approveAgain(repairs);
            return repairs.stream()
                    .allMatch(
                        it -> RepairClock.isDone(it) || it.state() == RepairView.State.DISCARDED)
                && bed.isAtRest()
                && repairs.stream().allMatch(this::waitsOnlyForPeople);
          });
      Loops.sleep(Duration.ofSeconds(1));
    }
  }

  /** The backlogs leave out effects that wait for a review, a grant or a round of netting. */
  private boolean waitsOnlyForPeople(RepairView repair) {
    var pending = new EffectFilter(null, null, Status.PENDING, false, false);
    return Page.all(paging -> bed.inspector().outside(repair.id(), pending, paging)).stream()
        .allMatch(it -> it.note().startsWith("Waits for the "));
  }

  private static void await(String failure, BooleanSupplier condition) {
    if (!Loops.await(condition, PATIENCE)) {
      throw new CommandFailure(failure + ".");
    }
  }

  @Override
  public void close() throws IOException {
    try (logbook;
        api;
        machines;
        disaster) {
      logbook.note("The run is over");
    }
  }
}
