package dev.unpick.lab.bench;

import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import dev.unpick.model.Hashes;
import dev.unpick.model.api.Problem;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Words;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plays history faster than it happened. Time moves in rounds: all the tasks of a round are sent at
 * once, and the next round starts when they are done.
 */
final class Rounds {
  /** Rounds shrink or grow towards this many tasks, which bounds what is in flight. */
  private static final int TASKS_PER_ROUND = 60_000;

  private static final int GENERATORS = Runtime.getRuntime().availableProcessors();

  /** What the history is played on. */
  interface Stage extends Gateway {
    /** Says when the next round happens. */
    void advanceTo(long micros);

    /** Returns once the condition holds, and what the round's tasks set off has run. */
    void settle(BooleanSupplier answered);
  }

  private final Stage stage;
  private final Consumer<String> progress;
  private final AtomicLong sent = new AtomicLong();
  private final LongAdder ended = new LongAdder();
  private final Map<String, LongAdder> refusals = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable String> failure = new AtomicReference<>();

  Rounds(Stage stage, Consumer<String> progress) {
    this.stage = stage;
    this.progress = progress;
  }

  void play(Phase phase) {
    Span span = phase.span();
    long longest = TimeUnit.MICROSECONDS.convert(phase.gap());
    long length = Math.max(1, longest / 256);
    for (long from = span.fromMicros(); from < span.toMicros(); ) {
      long to = Math.min(span.toMicros(), from + length);
      long tasks = playRound(phase, new Span(from, to));
      length =
          Math.clamp(
              length * TASKS_PER_ROUND / Math.max(1, tasks), 1, Math.min(longest, 4 * length));
      from = to;
      progress.accept(
          "%s: %d%%, %s so far"
              .formatted(
                  phase.name(),
                  100 * (to - span.fromMicros()) / span.micros(),
                  Words.count(sent.get(), "request")));
    }
  }

  /** The requests that handlers turned down, as they sometimes do in any history, by reason. */
  Map<String, Long> refusals() {
    var counts = new TreeMap<String, Long>();
    refusals.forEach((reason, count) -> counts.put(reason, count.sum()));
    return counts;
  }

  private long playRound(Phase phase, Span round) {
    long before = sent.get();
    stage.advanceTo(round.fromMicros());
    IntStream.range(0, GENERATORS)
        .parallel()
        .forEach(
            part ->
                phase
                    .schedule()
                    .between(
                        round.fromMicros() + round.micros() * part / GENERATORS,
                        round.fromMicros() + round.micros() * (part + 1) / GENERATORS,
                        (_, task) -> send(task, phase.uuidKeys())));
    stage.settle(() -> ended.sum() == sent.get());
    String problem = failure.get();
    if (problem != null) {
      throw new CommandFailure("The history could not be played: " + problem);
    }
    return sent.get() - before;
  }

  private void send(Task task, boolean uuidKey) {
    long number = sent.incrementAndGet();
    String key =
        uuidKey
            ? new UUID(Hashes.of(1, number), Hashes.of(2, number)).toString()
            : "h." + Long.toString(number, Character.MAX_RADIX);
    var _ =
        stage
            .perform(task, key)
            .whenComplete(
                (outcome, error) -> {
                  if (error != null) {
                    failure.compareAndSet(null, task + " failed with " + error);
                  } else if (outcome instanceof Gateway.Refused refused) {
                    note(task, refused);
                  }
                  ended.increment();
                });
  }

  private void note(Task task, Gateway.Refused refused) {
    if (refused.problem() != Problem.REJECTED && refused.problem() != Problem.NOT_FOUND) {
      failure.compareAndSet(null, task + " got " + refused);
    }
    String what = task.write() instanceof Task.Invoke invoke ? invoke.endpoint().name() : "edit";
    refusals.computeIfAbsent(what, _ -> new LongAdder()).increment();
  }
}
