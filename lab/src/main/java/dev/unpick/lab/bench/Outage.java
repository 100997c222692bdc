package dev.unpick.lab.bench;

import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.model.Deployment;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.local.LocalNode;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The main job, while whole services are down. Traffic to them goes on, and is retried. */
@Command(name = "outage", description = "The night, while a service is down or two take turns.")
final class Outage extends Scenario {
  private static final List<String> IN_TURN = List.of("billing", "inventory");
  private static final Duration POLL = Duration.ofMillis(50);

  @Option(
      names = "--down",
      paramLabel = "SERVICE",
      description = "Kill all its processes just before the order.")
  @Nullable String down;

  @Option(
      names = "--in-turn",
      description = "Billing and inventory take turns to be down, until the repair is done.")
  boolean inTurn;

  @Option(
      names = "--for",
      paramLabel = "S",
      description = "How long a service stays down. Default: 60, or 10 with --in-turn.")
  @Nullable Integer seconds;

  /** False during the run that it is compared to. */
  private boolean struck;

  Outage() {
    options.chosenShape = Shape.TIDEWELL;
  }

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    Layout layout = options.layout();
    validate(layout);
    boolean compares = wantsReferences();
    options.noReferences = true;
    Figures quiet = compares ? repair(layout, workload(), terminal) : null;
    struck = true;
    Figures figures = repair(layout, workload(), terminal);
    return quiet == null
        ? figures
        : figures.withErrorsOf(quiet).put("quiet_repair_s", quiet.number("repair_s"));
  }

  private NightWorkload workload() {
    return Night.workload(options, 0);
  }

  private void validate(Layout layout) {
    BenchOptions.require(inTurn == (down == null), "Give either --down SERVICE or --in-turn");
    BenchOptions.require(
        inTurn || layout.partitions().containsKey(down), "--down: there is no service " + down);
    BenchOptions.require(seconds == null || seconds >= 1, "--for must be 1 or more");
    BenchOptions.require(
        layout.shape().processPerReplica() && !options.site.isElsewhere(),
        "An outage needs --shape tidewell or fleet, on this machine");
    BenchOptions.require(options.killEverySeconds == null, "An outage takes no --kill-every");
  }

  @Override
  boolean kills() {
    return struck;
  }

  @Override
  RepairClock revokeAndRepair(Trial trial, Meters meters, Terminal terminal) {
    if (!struck) {
      return super.revokeAndRepair(trial, meters, terminal);
    }
    return down == null ? takeTurns(trial, meters) : stayDown(down, trial, meters);
  }

  private RepairClock stayDown(String service, Trial trial, Meters meters) {
    try (var watch = new DamageWatch(trial.bed(), workload(), service)) {
      var absence = new Absence(trial.bed(), meters, service, length(60));
      RepairClock clock = revoke(trial);
      clock.await(
          view -> {
            watch.note(view);
            return absence.isOver();
          });
      CompletableFuture<Span> restart = absence.end();
      trial.awaitDone(clock);
      watch.report(clock.untilDone().fromMicros(), trial.figures());
      long done = clock.untilDone().toMicros();
      long back = Math.min(done, restart.join().toMicros());
      trial
          .figures()
          .put("restart_s", restart.join().seconds())
          .put("done_after_return_s", new Span(back, done).seconds());
      return clock;
    }
  }

  private RepairClock takeTurns(Trial trial, Meters meters) {
    var restarts = new ArrayList<CompletableFuture<Span>>();
    var absence = new Absence(trial.bed(), meters, IN_TURN.getFirst(), length(10));
    RepairClock clock = revoke(trial);
    while (!isDoneDuring(absence, clock)) {
      Absence last = absence;
      absence =
          new Absence(trial.bed(), meters, IN_TURN.get((restarts.size() + 1) % 2), length(10));
      restarts.add(last.end());
    }
    trial.awaitDone(clock);
    restarts.add(absence.end());
    restarts.forEach(CompletableFuture::join);
    trial.figures().put("turns", restarts.size());
    return clock;
  }

  private static boolean isDoneDuring(Absence absence, RepairClock clock) {
    return RepairClock.isDone(clock.await(view -> RepairClock.isDone(view) || absence.isOver()));
  }

  private Duration length(int usual) {
    return Duration.ofSeconds(Objects.requireNonNullElse(seconds, usual));
  }

  /** One service, from the moment that it is killed. */
  private static final class Absence {
    private static final Duration RESTART_PATIENCE = Duration.ofMinutes(10);

    private final Testbed bed;
    private final Majorities majorities;
    private final Deployment service;
    private final Span span;

    Absence(Testbed bed, Meters meters, String name, Duration length) {
      this.bed = bed;
      majorities = meters.majorities();
      service = bed.catalog().serviceOrThrow(name);
      span = Span.starting(Span.nowMicros(), length);
      bed.nodesOf(service).parallelStream().forEach(bed::kill);
    }

    boolean isOver() {
      return !span.contains(Span.nowMicros());
    }

    /** Starts it again. The result is the time until each partition has a replica that is ready. */
    CompletableFuture<Span> end() {
      long start = Span.nowMicros();
      bed.nodesOf(service).forEach(LocalNode::start);
      return CompletableFuture.supplyAsync(() -> awaitReturn(start), Thread::startVirtualThread);
    }

    private Span awaitReturn(long start) {
      while (!bed.groupsOf(service).stream().allMatch(this::serves)) {
        if (!Span.starting(start, RESTART_PATIENCE).contains(Span.nowMicros())) {
          throw new CommandFailure(service.name() + " did not come back after it was killed.");
        }
        LoadGenerator.parkUntil(Span.starting(Span.nowMicros(), POLL).toMicros());
      }
      bed.nodesOf(service)
          .forEach(node -> majorities.wasDown(node.name(), Span.since(span.fromMicros())));
      return Span.since(start);
    }

    private boolean serves(GroupSpec group) {
      return group.replicas().stream().anyMatch(spec -> bed.nodes().node(spec.name()).isReady());
    }
  }
}
