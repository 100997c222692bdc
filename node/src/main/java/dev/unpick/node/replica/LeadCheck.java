package dev.unpick.node.replica;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a connector whether its leader still leads. A node that wakes from a pause believes so
 * until it hears otherwise, so a majority must have said so just now. Any thread may ask, and may
 * wait.
 */
final class LeadCheck implements BooleanSupplier {
  /** Less than an election takes. Attempts that start together share one question. */
  private static final long FRESH_NANOS = Duration.ofMillis(100).toNanos();

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Question(long askedAt, CompletableFuture<Boolean> answer) {}

  private final Supplier<CompletableFuture<Boolean>> majority;
  private final LongSupplier nanos;
  private @Nullable Question last;
  private volatile boolean isOver;

  LeadCheck(Supplier<CompletableFuture<Boolean>> majority, LongSupplier nanos) {
    this.majority = majority;
    this.nanos = nanos;
  }

  synchronized void end() {
    isOver = true;
    if (last != null) {
      last.answer.complete(false);
    }
  }

  @Override
  public boolean getAsBoolean() {
    long since = nanos.getAsLong() - FRESH_NANOS;
    Question question;
    do {
      question = latest(since);
    } while (question.answer.join() && question.askedAt - since <= 0);
    return question.answer.join() && !isOver;
  }

  /** One is open at a time, so the end of the lead answers all who wait. */
  private synchronized Question latest(long since) {
    if (last == null || (last.answer.isDone() && last.askedAt - since <= 0)) {
      long askedAt = nanos.getAsLong();
      var answer = isOver ? CompletableFuture.completedFuture(false) : majority.get();
      last =
          new Question(
              askedAt, answer.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS));
    }
    return last;
  }
}
