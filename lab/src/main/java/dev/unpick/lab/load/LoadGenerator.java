package dev.unpick.lab.load;

import dev.unpick.model.api.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends a schedule in real time, whether or not earlier requests have been answered. Latency runs
 * from when a task was due, so a stalled cluster or a slow generator cannot hide a delay.
 */
public final class LoadGenerator implements AutoCloseable {
  private static final long WINDOW_MICROS = 1000;

  /** Beyond this many unanswered tasks, sending waits. The wait counts as latency. */
  private static final int MAX_IN_FLIGHT = 200_000;

  private final Gateway gateway;
  private final Acknowledgements acknowledgements;
  private final Latencies latencies = new Latencies();
  private final Map<Problem, LongAdder> refusals = new ConcurrentHashMap<>();
  private final LongAdder revokedInDoubt = new LongAdder();
  private final int mostInFlight;
  private final Semaphore inFlight;
  private final List<Thread> senders = new ArrayList<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private volatile long endMicros = Long.MAX_VALUE;
  private volatile Listener listener = (_, _, _, _) -> {};

  /** Hears of each task's end, on any thread. */
  @FunctionalInterface
  public interface Listener {
    void answered(long dueMicros, long endedMicros, Task task, Gateway.Result result);
  }

  /** To watch each task and its outcome, wrap the gateway. */
  public LoadGenerator(Gateway gateway, Acknowledgements acknowledgements) {
    this(gateway, acknowledgements, MAX_IN_FLIGHT);
  }

  public LoadGenerator(Gateway gateway, Acknowledgements acknowledgements, int mostInFlight) {
    this.mostInFlight = mostInFlight;
    inFlight = new Semaphore(mostInFlight);
    this.gateway = gateway;
    this.acknowledgements = acknowledgements;
  }

  /** Starts sending what is due from a moment on. The threads take turns, a millisecond each. */
  public LoadGenerator start(Schedule schedule, long fromMicros, int threads) {
    for (int i = 0; i < threads; i++) {
      long first = fromMicros + i * WINDOW_MICROS;
      senders.add(
          Thread.ofPlatform()
              .name("load-" + i)
              .daemon()
              .uncaughtExceptionHandler((_, error) -> failure.compareAndSet(null, error))
              .start(() -> send(schedule, first, threads * WINDOW_MICROS)));
    }
    return this;
  }

  /** Sends exactly what is due in a span, and waits for every answer. */
  public LoadGenerator play(Schedule schedule, Span span, int threads) {
    endMicros = span.toMicros();
    start(schedule, span.fromMicros(), threads);
    parkUntil(span.toMicros());
    close();
    return this;
  }

  public static void park(Duration length) {
    parkUntil(Span.starting(Span.nowMicros(), length).toMicros());
  }

  /** Returns once the wall clock has reached a time. */
  public static void parkUntil(long micros) {
    for (long wait = micros - Span.nowMicros(); wait > 0; wait = micros - Span.nowMicros()) {
      LockSupport.parkNanos(wait * 1000);
    }
  }

  public void listen(Listener other) {
    listener = other;
  }

  public Latencies latencies() {
    return latencies;
  }

  /** The tasks that ended without being saved, by why. */
  public Map<Problem, Long> refusals() {
    var counts = new EnumMap<Problem, Long>(Problem.class);
    refusals.forEach((problem, count) -> counts.put(problem, count.sum()));
    return counts;
  }

  /** The tasks whose client gave up, for any reason but a repair of their own rows. */
  public long unserved() {
    return refusals().entrySet().stream()
        .filter(count -> count.getKey().retryable() && count.getKey() != Problem.UNDER_REPAIR)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Those of the unserved whose client did not give up, but was told that it is revoked. */
  public long revokedInDoubt() {
    return revokedInDoubt.sum();
  }

  /** Stops sending at once, and waits for nothing. */
  public void abandon() {
    endMicros = 0;
  }

  /** Sends what was due before now and is still unsent, and waits for every answer. */
  @Override
  public void close() {
    endMicros = Math.min(endMicros, Span.nowMicros());
    try {
      for (Thread sender : senders) {
        sender.join();
      }
      inFlight.acquire(mostInFlight);
      inFlight.release(mostInFlight);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Throwable error = failure.getAndSet(null);
    if (error != null) {
      throw new IllegalStateException("The load generator failed", error);
    }
  }

  private void send(Schedule schedule, long firstMicros, long strideMicros) {
    for (long from = firstMicros; from < endMicros; from += strideMicros) {
      long to = from + WINDOW_MICROS;
      parkUntil(to);
      schedule.between(from, to, this::send);
    }
  }

  private void send(long dueMicros, Task task) {
    long request = acknowledgements.issue();
    inFlight.acquireUninterruptibly();
    var _ =
        CompletableFuture.completedFuture(task)
            .thenCompose(_ -> gateway.perform(task, acknowledgements.key(request)))
            .thenAccept(outcome -> record(request, dueMicros, task, outcome))
            .whenComplete(
                (_, error) -> {
                  if (error != null) {
                    failure.compareAndSet(null, error);
                  }
                  inFlight.release();
                });
  }

  private void record(long request, long dueMicros, Task task, Gateway.Result outcome) {
    switch (outcome) {
      case Gateway.Saved saved -> acknowledgements.acknowledge(request, saved.action());
      case Gateway.Refused refused -> {
        refusals.computeIfAbsent(refused.problem(), _ -> new LongAdder()).increment();
        if (refused.isRevokedInDoubt()) {
          revokedInDoubt.increment();
        }
      }
    }
    long now = Span.nowMicros();
    latencies.record(dueMicros, now, task.nearDamage(), outcome);
    listener.answered(dueMicros, now, task, outcome);
  }

  /** Returns the span that it waited for. */
  public static Span pause(Duration length) {
    Span span = Span.starting(Span.nowMicros(), length);
    parkUntil(span.toMicros());
    return span;
  }
}
