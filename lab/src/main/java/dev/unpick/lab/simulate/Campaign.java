package dev.unpick.lab.simulate;

import dev.unpick.terminal.TerminalCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds, each on a thread of its own. */
final class Campaign {
  private static final int FAILURES_KEPT = 100;
  private static final int PERCENT_WITH_LOSSES = 25;
  private static final int PERCENT_WITH_OUTAGES = 25;
  private static final int PERCENT_WITH_LABELS = 20;
  private static final int PERCENT_WITH_OVERTAKING = 15;
  private static final int PERCENT_WITH_PAYMENTS = 20;
  private static final int PERCENT_WITH_MISTAKES = 8;
  private static final int PERCENT_WITH_RESTARTS = 10;
  private static final int PERCENT_WITH_ERASURES = 15;
  private static final int PERCENT_WITH_UPGRADES = 5;

  /**
   * A seed that failed.
   *
   * @param checker the broken promise, or the exception that stopped a machine
   */
  record Failure(long seed, String checker, String detail, String repeat) {}

  /**
   * What the seeds came to.
   *
   * @param failed the first few failures
   */
  record Result(long seeds, long failures, long firstSeed, Coverage covered, List<Failure> failed)
      implements TerminalCommand.Judged {
    @Override
    public int exitCode() {
      return failures == 0 ? 0 : 1;
    }
  }

  private final long firstSeed;
  private final long count;
  private final long maxFailures;
  private final AtomicLong taken = new AtomicLong();
  private final Map<Long, Failure> failed = new TreeMap<>();
  private Coverage covered = Coverage.NONE;
  private boolean onlyOutages;
  private boolean onlyOvertaking;
  private boolean onlyLosses;
  private boolean onlyPayments;
  private boolean onlyMistakes;
  private boolean onlyRestarts;
  private boolean onlyErasures;
  private boolean withUpgrades;
  private @Nullable Consumer<String> trace;
  private long finished;
  private long failures;

  /** No more seeds are started once {@code maxFailures} have failed. */
  Campaign(long firstSeed, long count, long maxFailures) {
    this.firstSeed = firstSeed;
    this.count = count;
    this.maxFailures = maxFailures;
  }

  Result run(int threads, Consumer<String> progress) {
    try (var pool = Executors.newFixedThreadPool(threads)) {
      Stream.generate(() -> CompletableFuture.runAsync(() -> work(progress), pool))
          .limit(threads)
          .toList()
          .forEach(CompletableFuture::join);
    }
    return new Result(finished, failures, firstSeed, covered, List.copyOf(failed.values()));
  }

  private void work(Consumer<String> progress) {
    for (long next = taken.getAndIncrement(); next < count; next = taken.getAndIncrement()) {
      play(firstSeed + next);
      progress.accept(status());
    }
  }

  /** Gives every seed its run with long outages, and no other. */
  Campaign onlyOutages() {
    onlyOutages = true;
    return this;
  }

  /** Gives every seed its run in which repairs overtake, and no other. */
  Campaign onlyOvertaking() {
    onlyOvertaking = true;
    return this;
  }

  /** Gives every seed its run in which groups go back in time, and no other. */
  Campaign onlyLosses() {
    onlyLosses = true;
    return this;
  }

  /** Gives every seed its run about money, and no other. */
  Campaign onlyPayments() {
    onlyPayments = true;
    return this;
  }

  /** Gives every seed its run in which orders are taken back at once, and no other. */
  Campaign onlyMistakes() {
    onlyMistakes = true;
    return this;
  }

  /** Gives every seed its run amid steady restarts, and no other. */
  Campaign onlyRestarts() {
    onlyRestarts = true;
    return this;
  }

  /** Gives every seed its run in which keys are erased, and no other. */
  Campaign onlyErasures() {
    onlyErasures = true;
    return this;
  }

  /** Has each run but the one about money tell what happens in it. */
  Campaign traced(Consumer<String> out) {
    trace = out;
    return this;
  }

  /** Adds upgrades to every run. */
  Campaign withUpgrades() {
    withUpgrades = true;
    return this;
  }

  List<Set<Feature>> runsOf(long seed) {
    List<Set<Feature>> runs = drawRuns(seed);
    return withUpgrades ? runs.stream().map(Feature::withUpgrades).distinct().toList() : runs;
  }

  private List<Set<Feature>> drawRuns(long seed) {
    if (onlyPayments) {
      return List.of(Set.of(Feature.PAYMENTS));
    }
    var runs = new ArrayList<>(Simulation.runsOf(seed));
    if (onlyMistakes) {
      return List.of(Feature.withMistakes(runs.getFirst()));
    }
    var erasures = new Dice(seed, "with erasures");
    Set<Feature> withErasures = Feature.withErasures(runs.getFirst(), erasures);
    if (onlyErasures) {
      return List.of(withErasures);
    }
    var restarts = new Dice(seed, "steady restarts");
    Set<Feature> withRestarts = Feature.withRestarts(runs.getFirst(), restarts);
    if (onlyRestarts) {
      return List.of(withRestarts);
    }
    var outages = new Dice(seed, "long outages");
    Set<Feature> withOutages = Feature.withLongOutages(runs.getFirst(), outages);
    if (onlyOutages) {

      return List.of(withOutages);
    }
    var overtaking = new Dice(seed, "overtaking");
    Set<Feature> withOvertaking = Feature.withOvertaking(runs.getFirst(), overtaking);
    if (onlyOvertaking) {
      return List.of(withOvertaking);
    }
    if (runs.size() == 1 && new Dice(seed, "kinds").percent(30)) {
      runs.add(Feature.withChangingKinds(runs.getFirst()));
    }
    var losses = new Dice(seed, "losses");
    boolean hasLosses = losses.percent(PERCENT_WITH_LOSSES);
    if (onlyLosses) {
      return List.of(Feature.withLosses(runs.getFirst(), losses));
    }
    if (hasLosses) {
      runs.add(Feature.withLosses(runs.getFirst(), losses));
    }
    if (outages.percent(PERCENT_WITH_OUTAGES)) {
      runs.add(withOutages);
    }
    if (Simulation.runsOf(seed).size() == 1
        && new Dice(seed, "labels").percent(PERCENT_WITH_LABELS)) {
      runs.add(Feature.withLabels(runs.getLast()));
    }
    if (overtaking.percent(PERCENT_WITH_OVERTAKING)) {
      runs.add(withOvertaking);
    }
    if (new Dice(seed, "with payments").percent(PERCENT_WITH_PAYMENTS)) {
      runs.add(Set.of(Feature.PAYMENTS));
    }
    if (new Dice(seed, "mistakes").percent(PERCENT_WITH_MISTAKES)) {
      runs.add(Feature.withMistakes(runs.getFirst()));
    }
    if (restarts.percent(PERCENT_WITH_RESTARTS)) {
      runs.add(withRestarts);
    }
    if (erasures.percent(PERCENT_WITH_ERASURES)) {
      runs.add(withErasures);
    }
    if (new Dice(seed, "upgrades").percent(PERCENT_WITH_UPGRADES)) {
      runs.add(Feature.withUpgrades(runs.getFirst()));
    }
    return runs;
  }

  static Coverage playRun(long seed, Set<Feature> features) {
    return features.contains(Feature.PAYMENTS)
        ? new PaymentStory(seed).run()
        : new Simulation(seed, features).run();
  }

  private Coverage play(long seed, Set<Feature> features) {
    if (trace == null || features.contains(Feature.PAYMENTS)) {
      return playRun(seed, features);
    }
    trace.accept("A run with " + features);
    return new Simulation(seed, features).traced(trace).run();
  }

  private void play(long seed) {
    Coverage coverage = Coverage.NONE;
    for (Set<Feature> features : runsOf(seed)) {
      try {
        coverage = coverage.plus(play(seed, features));
        if (Simulation.runsOf(seed).contains(features)) {
          WorkIsLinear.checkSome(seed, features);
        }
        if (features.equals(Simulation.runsOf(seed).getFirst())) {
          StateFollowsOrders.checkSome(seed, features);
        }
      } catch (Violation e) {
        failed(seed, features, e.checker(), String.valueOf(e.getMessage()));
        return;
      } catch (RuntimeException | AssertionError | StackOverflowError e) {
        var trace = new StringWriter();
        e.printStackTrace(new PrintWriter(trace));
        failed(seed, features, e.getClass().getSimpleName(), trace.toString());
        return;
      }
    }
    passed(coverage);
  }

  private synchronized void passed(Coverage coverage) {
    finished++;
    covered = covered.plus(coverage);
  }

  private synchronized void failed(
      long seed, Set<Feature> features, String checker, String detail) {
    finished++;
    if (++failures >= maxFailures) {
      taken.set(count);
    }
    if (failed.size() < FAILURES_KEPT) {
      String repeat =
          "./unpick lab simulate --seeds 1 --seed "
              + seed
              + (onlyOutages ? " --outages" : onlyOvertaking ? " --overtaking" : "")
              + (onlyLosses ? " --losses" : "")
              + (onlyErasures ? " --erasures" : "")
              + (onlyPayments ? " --payments" : "")
              + (withUpgrades ? " --upgrades" : "")
              + (onlyRestarts ? " --restarts" : "")
              + (onlyMistakes ? " --mistakes" : "");
      failed.put(seed, new Failure(seed, checker, detail + "\n  features: " + features, repeat));
    }
  }

  private synchronized String status() {
    return "%,d of %,d seeds from %d, %,d failures%s"
        .formatted(
            finished, count, firstSeed, failures, failed.isEmpty() ? "" : ": " + failed.keySet());
  }
}
