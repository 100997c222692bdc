package dev.unpick.node.replica;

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
  private final RepairBudget budget;
  private final FloodControl floods;
  private final WriteStages stages;
  private long drainedNanos;
  private long next = 1;
  private boolean timed;

  /**
   * The first two are told how long writes take: the budget only of the first that a flush sends
   * on.
   */
  PendingRequests(RepairBudget budget, FloodControl floods, WriteStages stages) {
    this.stages = stages;
    this.budget = budget;
    this.floods = floods;
  }

  long ticketOf(Request request, int slot) {
    if (request.firstTicket == 0) {
      request.firstTicket = next;
      request.takenNanos = System.nanoTime();
      next += request.size();
      byFirstTicket.put(request.firstTicket, request);
    }
    return request.firstTicket + slot;
  }

  /** The answers that follow left the machine then. */
  void drainedAt(long nanos) {
    drainedNanos = nanos;
  }

  void answer(long ticket, Reply reply) {
    Map.Entry<Long, Request> run = byFirstTicket.floorEntry(ticket);
    if (run == null || ticket - run.getKey() >= run.getValue().size()) {
      return;
    }
    Request request = run.getValue();
    int slot = (int) (ticket - run.getKey());
    if (reply instanceof Reply.Done && !request.equals(unflushed.peekLast())) {
      time(request.principal(slot), request);
    }
    if (request.answer(slot, Reply.asLastWord(request.commands.get(slot), reply))) {
      byFirstTicket.remove(run.getKey());
    }
    if (!request.equals(unflushed.peekLast())) {
      unflushed.add(request);
    }
  }

  private void time(String principal, Request request) {
    long arrivedNanos = request.arrivedNanos;
    if (!floods.isThrottled(principal)) {
      long now = System.nanoTime();
      floods.answered(principal, now - arrivedNanos, now);
      if (!timed) {
        timed = true;
        budget.served(now - arrivedNanos, now);
        stages.took(WriteStages.Stage.QUEUE, request.takenNanos - arrivedNanos);
        stages.took(WriteStages.Stage.RUN, drainedNanos - request.takenNanos);
      }
    }
  }

  /** Sends on the replies so far, so that none waits for a slower command of its request. */
  void flush() {
    timed = false;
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
