package dev.unpick.client;

import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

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

  private final Class<T> type;
  private int refusals;
  private Reply.Refused lastRefusal = Reply.refuse(Problem.UNAVAILABLE, "No leader answered");
  private boolean mayHaveRun;

  /** Whether its latest attempt got a connection. If not, no node has seen that attempt. */
  boolean hasLeft;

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
    mayHaveRun |= hasLeft && refusal.problem() == Problem.UNAVAILABLE;
    long pause = FIRST_PAUSE << Math.min(refusals++, MOST_DOUBLINGS);
    notBefore = now + ThreadLocalRandom.current().nextLong(pause / 2, pause);
  }

  /** Whether repeating it adds to what it was refused for. */
  boolean awaitsRelief() {
    return lastRefusal.problem() == Problem.UNDER_REPAIR
        || lastRefusal.problem() == Problem.OVERLOADED;
  }

  void giveUp() {
    fail(lastRefusal);
  }

  void fail(Reply.Refused refusal) {
    if (mayHaveRun && refusal.problem().mayPrecedeKey() && request instanceof Request.Write write) {
      future.completeExceptionally(
          new RefusedException(
              Problem.UNAVAILABLE,
              "%s. The write may have been saved: send it again with the idempotency key %s"
                  .formatted(refusal.detail(), write.idempotencyKey())));
    } else {
      future.completeExceptionally(new RefusedException(refusal));
    }
  }
}
