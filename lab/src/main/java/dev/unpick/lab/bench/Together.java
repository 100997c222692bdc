package dev.unpick.lab.bench;

import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.lab.load.ClientGateway;
import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Series;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import dev.unpick.lab.tidewell.Everyday;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Turn;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Paging;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Small incidents in the middle of a large one. */
@Command(
    name = "together",
    description =
        "The night at scale 10. Meanwhile 20 other agents are revoked, and decisions made.")
final class Together extends Scenario {
  private static final int AGENTS = 20;
  private static final int REQUESTS_EACH = 3;

  /** Every so many agents, one also misleads a person, which raises a decision. */
  private static final int AGENTS_PER_DECISION = 4;

  private static final Duration POLL = Duration.ofMillis(10);

  @Option(
      names = "--every",
      paramLabel = "S",
      description = "Between revocations. Default: spread over the repair alone, or else 1.")
  @Nullable Double everySeconds;

  /** False during the run that it is compared to. */
  private boolean interrupted;

  /** One small repair, from its order until it was seen to be done. */
  private record Small(String kind, Span span, boolean collided) {}

  Together() {
    options.scale = 10;
  }

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    BenchOptions.require(everySeconds == null || everySeconds > 0, "--every must be above 0");
    boolean compares = wantsReferences();
    options.noReferences = true;
    Figures alone = compares ? repair(options.layout(), workload(), terminal) : null;
    if (alone != null && everySeconds == null) {
      everySeconds = alone.number("repair_s") / (AGENTS + 1);
    }
    interrupted = true;
    Figures figures = repair(options.layout(), workload(), terminal);
    return alone == null
        ? figures
        : figures.withErrorsOf(alone).put("alone_repair_s", alone.number("repair_s"));
  }

  /**
   * The odd agents have acted at some time of the night. The even ones do so just before the order.
   */
  private NightWorkload workload() {
    Everyday everyday = everyday();
    var order = new ArrayList<>(IntStream.range(0, AGENTS / 2).boxed().toList());
    Collections.shuffle(order, new Random(options.seed));
    return Night.workload(options, 0)
        .alongWith(
            night ->
                Series.of(options.seed, (long) REQUESTS_EACH * order.size(), night)
                    .each(
                        (item, random) ->
                            everyday.anyRequest(
                                agent(2 * order.get((int) (item / REQUESTS_EACH)) + 1), random)));
  }

  private Everyday everyday() {
    return new Everyday(options.firm(), "strays");
  }

  private static String agent(int number) {
    return "stray-agent-" + number;
  }

  @Override
  RepairClock revokeAndRepair(Trial trial, Meters meters, Terminal terminal) {
    strayNow(trial.bed());
    if (!interrupted) {
      return super.revokeAndRepair(trial, meters, terminal);
    }
    var smalls = new ConcurrentLinkedQueue<Small>();
    RepairClock clock = revoke(trial);
    long start = Span.nowMicros();
    long gap = Math.round(1e6 * Objects.requireNonNullElse(everySeconds, 1.0));
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var incidents = new ArrayList<CompletableFuture<Void>>();
      for (int number = 0; number < AGENTS; number++) {
        String agent = agent(number);
        long due = start + (number + 1) * gap;
        incidents.add(
            CompletableFuture.runAsync(
                () -> handle(agent, due, trial.bed(), smalls::add), threads));
      }
      trial.awaitDone(clock);
      incidents.forEach(CompletableFuture::join);
    }
    report(
        smalls.stream()
            .filter(it -> clock.untilDone().contains(it.span.fromMicros()))
            .sorted(Comparator.comparingLong(it -> it.span.fromMicros()))
            .toList(),
        trial.figures());
    return clock;
  }

  private void strayNow(Testbed bed) {
    Everyday everyday = everyday();
    var random = new SplittableRandom(options.seed);
    var tasks = new ArrayList<Task>();
    for (int number = 0; number < AGENTS; number += 2) {
      for (int request = 0; request < REQUESTS_EACH; request++) {
        tasks.add(everyday.anyRequest(agent(number), random));
      }
      if (number % AGENTS_PER_DECISION == 0) {
        tasks.addAll(everyday.misleading(agent(number), random));
      }
    }
    try (ClientGateway gateway = bed.gateway(1)) {
      for (int index = 0; index < tasks.size(); index++) {
        if (gateway.perform(tasks.get(index), "stray-" + index).join()
            instanceof Gateway.Refused refusal) {
          throw new CommandFailure("A stray agent's write was refused: " + refusal.detail());
        }
      }
    }
  }

  /** Revokes an agent at a time, and then keeps what its reader did. */
  private void handle(String agent, long dueMicros, Testbed bed, Consumer<Small> sink) {
    LoadGenerator.parkUntil(dueMicros);
    var order = new Orders.Revoke(List.of(Orders.Target.of(agent)), "A second incident", true);
    sink.accept(time(agent, bed, () -> UnpickClient.await(bed.operator().revoke(order)).id()));
    var ofReader = new DecisionFilter(null, null, agent + "-reader");
    for (Decision open : bed.inspector().decisions(ofReader, Paging.first(1)).items()) {
      var keep = DecisionOrder.of("keep", "The note is sound", List.of(open.id()));
      sink.accept(
          time(
              "decision",
              bed,
              () -> Objects.requireNonNull(bed.inspector().decide(keep).repair())));
    }
  }

  private Small time(String kind, Testbed bed, LongSupplier order) {
    long start = Span.nowMicros();
    long repair = order.getAsLong();
    boolean collided = false;
    while (Span.since(start).seconds() < options.giveUpSeconds) {
      RepairView view = UnpickClient.await(bed.operator().show(repair));
      if (RepairClock.isDone(view)) {
        return new Small(kind, Span.since(start), collided);
      }
      collided |= view.turn() != null && view.turn().reason() == Turn.Reason.SHARED_VALUE;
      LockSupport.parkNanos(POLL.toNanos());
    }
    throw new CommandFailure("Gave up on repair " + repair);
  }

  private static void report(List<Small> smalls, Figures figures) {
    figures.put("small_repairs", smalls.size());
    if (smalls.isEmpty()) {
      return;
    }
    List<Double> seconds = smalls.stream().map(it -> it.span.seconds()).sorted().toList();
    long collided = smalls.stream().filter(Small::collided).count();
    figures
        .put("median_small_s", seconds.get(seconds.size() / 2))
        .put(
            "slowest_disjoint_s",
            smalls.stream()
                .filter(it -> !it.collided)
                .map(it -> it.span.seconds())
                .max(Double::compare)
                .orElse(null))
        .put("collided_share", Math.round(100.0 * collided / smalls.size()) / 100.0)
        .put(
            "small_series",
            smalls.stream()
                .map(it -> it.kind + " " + it.span.seconds() + (it.collided ? " collided" : ""))
                .toList());
  }
}
