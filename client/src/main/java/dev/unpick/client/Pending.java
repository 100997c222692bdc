package dev.unpick.client;

import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A request that has no final answer yet. Once it is queued, only its lane's thread touches it. */
final class Pending<T> {
  private static final long FIRST_PAUSE = TimeUnit.MILLISECONDS.toNanos(8);
  private static final int MOST_DOUBLINGS = 3;

  final String token;
  final Request request;
  final byte[] line;
  final long deadline;
  final CompletableFuture<T> future = new CompletableFuture<>();
  long notBefore;

  /** Among its lane's retries, by their first refusals. Zero until then. */
  long place;

  private final Class<T> type;
  private int refusals;
  private Reply.Refused lastRefusal = Reply.refuse(Problem.UNAVAILABLE, "No leader answered");
  private boolean mayHaveRun;

  /** The attempts that a later one has overtaken, and whose answers may still come. */
  private int overtaken;

  /** A last refusal that is true only if none of those attempts has run. */
  private Reply.@Nullable Refused unconfirmed;

  /** Whether a leader has kept its latest attempt waiting, and then given it up. */
  boolean waitedInVain;

  Pending(String token, Request request, byte[] line, Class<T> type, long deadline) {
    this.token = token;
    this.request = request;
    this.line = line;
    this.type = type;
    this.deadline = deadline;
  }

  void succeed(Object outcome) {
    future.complete(type.cast(outcome));
  }

  /** Notes an attempt that is to be repeated, and when. */
  void postpone(Reply.Refused refusal, long now) {
    lastRefusal = refusal;
    mayHaveRun |= refusal.leavesDoubt();
    long pause = FIRST_PAUSE << Math.min(refusals++, MOST_DOUBLINGS);
    notBefore = now + ThreadLocalRandom.current().nextLong(pause / 2, pause);
  }

  /** Whether repeating it adds to what it was refused for. */
  boolean awaitsRelief() {
    return lastRefusal.problem() == Problem.UNDER_REPAIR
        || lastRefusal.problem() == Problem.OVERLOADED;
  }

  /** Its open attempt is about to be repeated at another node. */
  void overtake() {
    overtaken++;
  }

  /** Takes the outcome of an attempt that was overtaken. */
  void hearLate(Object outcome) {
    overtaken--;
    if (!(outcome instanceof Reply.Refused refusal)) {
      succeed(outcome);
    } else if (!refusal.problem().mayPrecedeKey()) {
      fail(refusal);
    } else {
      mayHaveRun |= refusal.leavesDoubt();
      if (unconfirmed != null) {
        fail(unconfirmed);
      }
    }
  }

  void giveUp() {
    mayHaveRun |= overtaken > 0;
    fail(lastRefusal);
  }

  void fail(Reply.Refused refusal) {
    if (!(request instanceof Request.Write write)
        || !refusal.problem().mayPrecedeKey()
        || (!mayHaveRun && overtaken == 0)) {
      future.completeExceptionally(new RefusedException(refusal));
    } else if (mayHaveRun) {
      future.completeExceptionally(
          new RefusedException(
              Problem.UNAVAILABLE,
              "%s. The write may have been saved: send it again with the idempotency key %s"
                  .formatted(refusal.detail(), write.idempotencyKey())));
    } else {
      unconfirmed = refusal;
    }
  }
}
