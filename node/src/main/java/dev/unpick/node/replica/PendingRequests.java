package dev.unpick.node.replica;

import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;

/** The requests that a machine has taken and not fully answered. Each has a run of tickets. */
final class PendingRequests {
  private static final long LIFETIME_NANOS = Duration.ofSeconds(10).toNanos();

  private final TreeMap<Long, Request> byFirstTicket = new TreeMap<>();
  private final Deque<Request> unflushed = new ArrayDeque<>();
  private final Observer observer;
  private long next = 1;

  /** Is told how long the oldest request among some that were answered together has taken. */
  interface Observer {
    void served(long nanos, long nowNanos);
  }

  PendingRequests(Observer observer) {
    this.observer = observer;
  }

  /** Returns the ticket of the request's first command. */
  long issue(Request request) {
    long first = next;
    next += request.size();
    byFirstTicket.put(first, request);
    return first;
  }

  void answer(long ticket, Reply reply) {
    Map.Entry<Long, Request> run = byFirstTicket.floorEntry(ticket);
    if (run == null || ticket - run.getKey() >= run.getValue().size()) {
      return;
    }
    Request request = run.getValue();
    if (request.answer((int) (ticket - run.getKey()), reply)) {
      byFirstTicket.remove(run.getKey());
    }
    if (!request.equals(unflushed.peekLast())) {
      unflushed.add(request);
    }
  }

  /** Sends on the replies so far, so that none waits for a slower command of its request. */
  void flush() {
    if (!unflushed.isEmpty() && unflushed.getFirst().commands.getFirst() instanceof Command.Write) {
      long now = System.nanoTime();
      observer.served(now - unflushed.getFirst().arrivedNanos, now);
    }
    unflushed.forEach(Request::flush);
    unflushed.clear();
  }

  boolean isEmpty() {
    return byFirstTicket.isEmpty();
  }

  void expire(long nowNanos) {
    while (!isEmpty()
        && nowNanos - byFirstTicket.firstEntry().getValue().arrivedNanos > LIFETIME_NANOS) {
      giveUpOldest("The leader could not answer in time");
    }
  }

  void giveUpAll(String reason) {
    while (!isEmpty()) {
      giveUpOldest(reason);
    }
  }

  private void giveUpOldest(String reason) {
    byFirstTicket
        .pollFirstEntry()
        .getValue()
        .refuseRest(Problem.UNAVAILABLE, reason + ". The command may still take effect.");
  }
}
