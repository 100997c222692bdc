package dev.unpick.lab.faults;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.wire.Grants;
import dev.unpick.lab.bench.Checker;
import dev.unpick.lab.bench.Disaster;
import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.bench.NightWorkload;
import dev.unpick.lab.bench.RepairClock;
import dev.unpick.lab.bench.Stores;
import dev.unpick.lab.bench.Testbed;
import dev.unpick.lab.load.Acknowledgements;
import dev.unpick.lab.load.ClientGateway;
import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.Latencies;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.standin.WaitingEffects;
import dev.unpick.lab.tidewell.Everyday;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.local.StartCache;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.RepairText;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run on a loaded testbed: traffic, repairs and faults together, then calm, then the checks.
 */
final class FaultRun implements AutoCloseable {
  private static final Duration LEAD_IN = Duration.ofSeconds(5);
  private static final Duration HIRING = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration SETTLING_PATIENCE = Duration.ofMinutes(5);

  /** For calls between services to run out, and for followers to apply them. */
  private static final Duration CALM = Duration.ofSeconds(5);

  /** The pricing agent is not reinstated after this share of the run, so most end revoked. */
  private static final double REINSTATING_SHARE = 0.75;

  private static final int WRITES_PER_THREAD = 15_000;
  private static final int REPEATERS = 4;

  private final FaultOptions options;
  private final Testbed bed;
  private final NightWorkload workload;
  private final Terminal terminal;
  private final Figures figures = new Figures();
  private final Logbook logbook;
  private final NodeApi api;
  private final Health health;
  private final Bystander bystander;
  private final @Nullable Machines machines;
  private final Acknowledgements acknowledgements = new Acknowledgements("live");
  private final Loops striking = new Loops();
  private final Loops ordering = new Loops();
  private final Loops watching = new Loops();

  FaultRun(FaultOptions options, Testbed bed, NightWorkload workload, Terminal terminal)
      throws IOException, InterruptedException {
    this.options = options;
    this.bed = bed;
    this.workload = workload;
    this.terminal = terminal;
    logbook =
        new Logbook(Files.newBufferedWriter(bed.folder().resolve("logbook.txt")), terminal::warn);
    api = new NodeApi(bed.cluster());
    health = new Health(api, bed, logbook);
    bystander = new Bystander(bed, api, logbook);
    machines = options.site.isElsewhere() ? null : new Machines(bed, logbook);
    Checker.ERRORS.forEach(name -> figures.error(name, 0));
  }

  Figures run() throws IOException {
    if (options.backup) {
      Files.createDirectory(bed.folder().resolve(Disaster.FOLDER));
    }
    if (options.upgrade) {
      terminal.say("Run with the earlier release: unpick up " + bed.cluster().file());
      bed.awaitSignal("started", terminal);
    } else {
      startNodes();
    }
    try (ClientGateway gateway = bed.gateway(threads())) {
      var witness = new Witness(gateway, logbook);
      var deputies = new Deputies(witness, this::delegate, logbook);
      if (storm(witness, deputies)) {
        figures.put("longest_refusal_ms", gateway.longestRefusalMillis());
        figures.put("revoked_grants", deputies.revokedGrants());
        checkStores(witness, deputies);
      } else {
        terminal.warn("The cluster never came to rest, so its stores were not checked.");
      }
    }
    NodeLogs.judge(bed.folder().resolve("logs"), logbook);
    logbook.report(figures);
    return figures;
  }

  @Override
  public void close() throws IOException {
    List.of(striking, ordering, watching).forEach(Loops::abandon);
    try (logbook;
        api;
        machines) {
      logbook.note("The run is over");
    }
  }

  private void startNodes() throws IOException {
    if (machines == null) {
      bed.start(terminal);
    } else {
      if (!machines.hasShim() && options.syncMillis > 0) {
        throw new CommandFailure("--sync-ms needs Linux and cc.");
      } else if (!machines.hasShim()) {
        terminal.warn("Clock faults, slow disks and full disks need Linux and cc: none will run.");
      }
      StartCache.prepare(terminal::progress);
      for (NodeSpec node : machines.topology().nodes()) {
        Disks.unlink(node.data());
        machines.start(node);
      }
      watching.start(Duration.ofSeconds(1), machines::supervise);
    }
    awaitNodes();
    if (machines != null && options.syncMillis > 0) {
      machines.slowEveryDisk(Duration.ofMillis(options.syncMillis));
    }
  }

  /** The file {@code rebooted} says that an upgrade has cost every replica its mark. */
  private Predicate<OutsideEffect> mayHaveMetAReboot(List<RepairView> repairs) {
    long upgradedMicros = bed.folder().resolve("rebooted").toFile().lastModified() * 1000;
    Set<Integer> blackedOut = machines == null ? Set.of() : machines.blackedOut();
    return OutsideDecisions.openSince(upgradedMicros, bed.inspector(), repairs)
        .or(effect -> blackedOut.contains(effect.action().partition()));
  }

  /** Only the earlier release's own commands can give it orders, or read its repairs and status. */
  private void awaitUpgrade() {
    terminal.say("The load runs. Stop every node, and start this release's after the next step.");
    bed.awaitSignal(Checker.UPGRADED, terminal);
    awaitNodes();
  }

  /** Of the writes that were due since the file {@code switching} was made, if it was. */
  private void reportSwitch(LoadGenerator load) {
    long sinceMillis = bed.folder().resolve("switching").toFile().lastModified();
    if (sinceMillis != 0) {
      Span span = Span.since(sinceMillis * 1000);
      for (Latencies.Second second : load.latencies().series(span, span.fromMicros())) {
        logbook.note("Since the order to switch: " + Json.write(second));
      }
      figures
          .put("switch_rate", load.latencies().writesPerSecond(span))
          .put("switch_longest_write_ms", load.latencies().percentileMillis(span, 100))
          .put("switch_revoked_in_doubt", load.revokedInDoubt())
          .error("switch_unserved", load.unserved() - load.revokedInDoubt());
    }
  }

  private void awaitNodes() {
    terminal.progress("Waiting for the nodes");
    if (!health.awaitWhole(
        bed.cluster().groups().stream().filter(not(Topology::isLate)).toList())) {
      throw new CommandFailure("The cluster did not start.");
    }
  }

  /** Returns whether the cluster came to rest afterwards. */
  private boolean storm(Witness witness, Deputies deputies) {
    var random = new SplittableRandom(options.seed);
    var board = new Board(bed.operator(), logbook);
    var commander =
        new Commander(
            bed, board, witness, deputies, logbook, random.nextLong(), workload.sinceMicros());
    List<String> services = bed.catalog().services().stream().map(Deployment::name).toList();
    var listings = new Listings(bed.inspector(), services, logbook, random.split());
    var probes = new Probes(bed, api, health, logbook);
    Topology topology = machines == null ? null : machines.topology();
    probes.start(watching, not(Topology::isLate), topology);
    probes.tryBlocks(watching, () -> witness.lastBlocked().map(bed::token));
    bystander.start(watching, board);
    var subscribers = new Subscribers(bed.inspector(), bed.catalog().services(), probes, logbook);
    subscribers.start(watching);
    var contractors =
        new Contractors(
            bed, witness, probes.fields(not(Topology::isLate)), logbook, random.split());
    watching.start(HIRING, deputies::hire);
    LoadGenerator load = startLoad(deputies);
    try {
      if (options.upgrade) {
        awaitUpgrade();
      }
      Loops.sleep(LEAD_IN);
      if (options.upgrade) {
        reportSwitch(load);
      }
      Span span = Span.starting(Span.nowMicros(), options.length());
      long lastReinstatement = span.fromMicros() + (long) (span.micros() * REINSTATING_SHARE);
      ordering.start(POLL, () -> commander.work(Span.nowMicros() < lastReinstatement));
      ordering.start(HIRING, contractors::hire);
      watching.start(POLL.multipliedBy(2), () -> listings.poll(board.moving()));
      for (int repeater = 0; repeater < REPEATERS; repeater++) {
        SplittableRandom own = random.split();
        watching.start(POLL, () -> witness.repeatOne(own));
      }
      strike(board, span, random.split(), () -> probes.start(watching, Topology::isLate, topology));
      ordering.stop();
      // Repairs must end under traffic, and again once that has stopped.
      if (logbook.count(Violation.HANGS) > 0 || !settle(commander, board)) {
        return false;
      }
      load.close();
      reportLoad(load, span);
    } finally {
      load.abandon();
    }
    watching.stop();
    Loops.sleep(CALM);
    if (!health.awaitBalanced(placedGroups()) || !settle(commander, board)) {
      return false;
    }
    terminal.progress("Reading the listings");
    probes.report(figures);
    figures.put("repeated_writes", witness.repeats());
    listings.finish(figures);
    subscribers.finish(figures);
    contractors.finish(figures);
    List<RepairView> repairs = bed.repairs();
    commander.audit(repairs);
    reportRepairs(repairs);
    figures.put("drained_s", board.longestSeconds());
    OutsideDecisions.judge(bed.inspector(), mayHaveMetAReboot(repairs), logbook);
    Costs.judge(bed.inspector(), repairs, logbook);
    WaitingEffects.of(bed.inspector(), repairs)
        .needless()
        .forEach(
            effect ->
                logbook.violation(Violation.NEEDLESS_DECISIONS, "It waits for nothing: " + effect));
    return true;
  }

  private LoadGenerator startLoad(Gateway gateway) {
    Firm.principals().parallelStream().forEach(bed::token);
    long now = Span.nowMicros();
    Schedule schedule =
        Schedule.all(
            new Everyday(workload.firm(), "live").live(options.rate, now),
            workload.onDamage(options.rate, now).onDamage(),
            machines == null ? Schedule.all() : Couriers.live(options.seed, now),
            estimates(now));
    return new LoadGenerator(gateway, acknowledgements).start(schedule, now, threads());
  }

  /** Asks any node, since delegating must work without the coordinator. */
  private Optional<String> delegate(String holder, Grants.Delegate asked) {
    NodeSpec node = Loops.pick(bed.cluster().nodes(), ThreadLocalRandom.current());
    JsonNode request = Json.MAPPER.valueToTree(asked);
    NodeApi.Answer answer = api.post(node, "/v1/grants", bed.token(holder), request);
    if (!answer.isOk()) {
      return Optional.empty();
    }
    String id = answer.body().required("id").asText();
    bed.adopt(id, answer.body().required("token").asText());
    return Optional.of(id);
  }

  /** The new service's traffic begins as soon as the file lists it, before most nodes know it. */
  private Schedule estimates(long startMicros) {
    Schedule all = Latecomer.estimates("enquiry", options.seed, options.rate, startMicros);
    return (from, to, sink) -> {
      if (machines != null && machines.topology().listsLatecomer()) {
        all.onDamage().between(from, to, sink);
      }
    };
  }

  /** Lets the span pass, with faults unless they come from outside, and waits for the recovery. */
  private void strike(Board board, Span span, SplittableRandom random, Runnable onServiceAdded) {
    Nemesis nemesis =
        machines == null
            ? null
            : new Nemesis(
                bed.cluster(),
                machines,
                health,
                board,
                logbook,
                span,
                options.faults(),
                new OutageCheck(bed, api, board, logbook),
                onServiceAdded);
    if (nemesis == null) {
      terminal.say("Cause faults now, for " + options.minutes + " minutes. Then end them all.");
    } else {
      nemesis.start(striking, random);
      if (options.healing) {
        var losses =
            new NodeLosses(
                bed,
                api,
                requireNonNull(machines),
                health,
                logbook,
                nemesis::count,
                random.split());
        striking.once(() -> losses.run(span, figures));
      }
    }
    while (Span.nowMicros() < span.toMicros()
        && logbook.count(Violation.HANGS) == 0
        && Stream.of(striking, ordering, watching).noneMatch(Loops::hasFailed)) {
      terminal.progress(
          "%s s of faults, %s acknowledged"
              .formatted(
                  Math.round(Span.since(span.fromMicros()).seconds()),
                  Words.count(acknowledgements.count(), "write")));
      Loops.sleep(Duration.ofSeconds(1));
    }
    striking.stop();
    if (nemesis == null) {
      figures.put("faults", null);
    } else {
      nemesis.report(figures);
    }
    if (logbook.count(Violation.HANGS) == 0) {
      health.awaitWhole(placedGroups());
    }
  }

  /** Where the groups are once the faults have ended. */
  private List<GroupSpec> placedGroups() {
    return options.healing ? requireNonNull(machines).topology().groups() : bed.cluster().groups();
  }

  private boolean settle(Commander commander, Board board) {
    terminal.progress("Waiting for the last repairs");
    boolean settled = Loops.await(commander::windDown, SETTLING_PATIENCE);
    if (!settled) {
      logbook.violation(
          Violation.HANGS,
          "Not settled: "
              + board.open().stream()
                  .map(repair -> repair.id() + " " + RepairText.progress(repair))
                  .toList());
    }
    return settled;
  }

  private void checkStores(Witness witness, Deputies deputies) throws IOException {
    var checker = new Checker(bed, terminal);
    try (var stores = new Stores(bed)) {
      witness.audit(stores.all(), deputies::audit);
      bystander.audit(stores.all(), checker.repairs(), figures);
    }
    checker.checkAllButOutsideDecisions(acknowledgements, figures);
    if (options.backup) {
      RestoreAudit.judgeCuts(bed, acknowledgements, new SplittableRandom(options.seed), figures);
    }
    terminal.progress("Comparing the replicas");
    Replicas.compare(bed, placedGroups(), logbook);
  }

  private void reportLoad(LoadGenerator load, Span span) {
    Latencies latencies = load.latencies();
    figures
        .put("live_rate", latencies.writesPerSecond(span))
        .put(
            "live_p99_ms_before",
            latencies.percentileMillis(Span.ending(span.fromMicros(), LEAD_IN), 99))
        .put("live_p99_ms_during", latencies.percentileMillis(span, 99))
        .put("live_refusals", load.refusals());
  }

  /** The times are the longest of any repair, by the coordinator's clock. */
  private void reportRepairs(List<RepairView> all) {
    List<RepairView> done = all.stream().filter(RepairClock::isDone).toList();
    figures
        .put("repairs", done.size())
        .put("overtakings", all.stream().filter(RepairView::overtakes).count())
        .put("repair_s", longest(done, RepairView::doneMicros))
        .put("blocked_s", longest(done, RepairView::blockedMicros))
        .put("actions_repaired", sum(done, Tally::actionCount))
        .put("executions", sum(done, Tally::executions))
        .put(
            "decisions",
            bed.inspector().decisionGroups(DecisionFilter.OPEN).stream()
                .mapToLong(DecisionGroup::count)
                .sum());
  }

  private static double longest(List<RepairView> repairs, ToLongFunction<RepairView> end) {
    return repairs.stream()
        .mapToDouble(repair -> new Span(repair.createdMicros(), end.applyAsLong(repair)).seconds())
        .reduce(0, Math::max);
  }

  private static long sum(List<RepairView> repairs, ToLongFunction<Tally> count) {
    return repairs.stream().mapToLong(repair -> RepairText.sum(repair, count)).sum();
  }

  private int threads() {
    return Math.ceilDiv(options.rate, WRITES_PER_THREAD);
  }
}
