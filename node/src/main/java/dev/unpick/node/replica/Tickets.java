package dev.unpick.node.replica;

import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** The requests that a machine has taken and not fully answered. Each has a run of tickets. */
final class Tickets {
  private static final long LIFETIME_NANOS = Duration.ofSeconds(10).toNanos();

  private final TreeMap<Long, Request> byFirstTicket = new TreeMap<>();
  private long next = 1;

  /** Returns the ticket of the request's first command. */
  long issue(Request request) {
    long first = next;
    next += request.size();
    byFirstTicket.put(first, request);
    return first;
  }

  void answer(long ticket, Reply reply) {
    Map.Entry<Long, Request> run = byFirstTicket.floorEntry(ticket);
    if (run != null
        && ticket - run.getKey() < run.getValue().size()
        && run.getValue().answer((int) (ticket - run.getKey()), reply)) {
      byFirstTicket.remove(run.getKey());
    }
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
