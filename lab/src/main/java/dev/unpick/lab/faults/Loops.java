package dev.unpick.lab.faults;

import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Threads that each repeat a step until they are stopped. One that throws fails the run. */
final class Loops {
  /** One turn of a loop. */
  @FunctionalInterface
  interface Step {
    void run() throws IOException;
  }

  private static final Duration POLL = Duration.ofMillis(50);

  private final List<CompletableFuture<Void>> running = new CopyOnWriteArrayList<>();
  private volatile boolean stopping;

  void start(Duration pause, Step step) {
    running.add(CompletableFuture.runAsync(() -> repeat(pause, step), Thread::startVirtualThread));
  }

  /** Runs a step once, even if the loops are stopped first. */
  void once(Step step) {
    running.add(CompletableFuture.runAsync(() -> run(step), Thread::startVirtualThread));
  }

  boolean isStopping() {
    return stopping;
  }

  boolean hasFailed() {
    return running.stream().anyMatch(CompletableFuture::isCompletedExceptionally);
  }

  /** Lets no further step begin. */
  void abandon() {
    stopping = true;
  }

  /** Waits for the steps that have begun. */
  void stop() {
    abandon();
    running.forEach(CompletableFuture::join);
  }

  static void sleep(Duration length) {
    LoadGenerator.parkUntil(Span.starting(Span.nowMicros(), length).toMicros());
  }

  /** Whether a condition came to hold in time. */
  static boolean await(BooleanSupplier condition, Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        return false;
      }
      sleep(POLL);
    }
    return true;
  }

  static <T> T pick(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void repeat(Duration pause, Step step) {
    while (!stopping) {
      run(step);
      sleep(pause);
    }
  }

  private static void run(Step step) {
    try {
      step.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
