package dev.unpick.node.replica;

import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The commands that wait for one leader. Orders go first. Principals then take turns, each for the
 * same time, so one that sends much waits behind itself. Requests that mix principals share one
 * turn, and keep their order, except that a throttled principal's commands are taken out of them.
 * Postings have a turn of their own. Its {@link Inbox} guards it.
 */
final class FairQueue {
  static final int MAX_COMMANDS = 16_384;
  static final long TURN_NANOS = 500_000;

  /** Refusing no sooner slows down a client that sends again at once. */
  static final long THROTTLED_PATIENCE_NANOS = 250_000_000;

  /** Before a request's lifetime ends, and leaves its outcome unknown. */
  static final long PATIENCE_NANOS = 8_000_000_000L;

  /** A principal with no more than this waiting finds room in a full queue. */
  private static final long LIGHT_BYTES = 256 << 10;

  private static final Reply FULL =
      Reply.refuse(Problem.OVERLOADED, "Too many commands are waiting for this partition");
  private static final Reply FLOODING =
      Reply.refuse(Problem.OVERLOADED, "This principal sends so much that it delays the others");

  /** A command that has left the queue. With a refusal, it is answered so and does not run. */
  record Taken(Request request, int slot, @Nullable Reply refusal) {}

  /** The part of a request that waits in one flow. Null slots stand for all. */
  private static final class Part {
    final Request request;
    final @Nullable List<Integer> slots;
    final int size;
    final long bytes;
    boolean inReserve;
    int next;

    Part(Request request, @Nullable List<Integer> slots) {
      this.request = request;
      this.slots = slots;
      size = slots == null ? request.size() : slots.size();
      long sum = 0;
      for (int index = 0; index < size; index++) {
        sum += request.roughBytes(slot(index));
      }
      bytes = sum;
    }

    int slot(int index) {
      return slots == null ? index : slots.get(index);
    }
  }

  /** What one principal has waiting. */
  private static final class Flow {
    final String principal;
    final Deque<Part> parts = new ArrayDeque<>(2);
    long bytes;
    long turnNanos;
    long notBefore;

    Flow(String principal, long notBefore) {
      this.principal = principal;
      this.notBefore = notBefore;
    }

    long nanosUntilTurn(long now) {
      return parts.getFirst().request.prefetched.isDone() ? notBefore - now : Long.MAX_VALUE;
    }
  }

  private final FloodControl floods;
  private final WaitingRoom.Line room;
  private final WaitingRoom.Line reserve;
  private final LargeCommands unanswered;
  private final Flow orders = new Flow(Request.NOBODY, 0);
  private final Map<String, Flow> flows = new HashMap<>();
  private final Deque<Flow> turns = new ArrayDeque<>();
  private @Nullable Flow served;
  private long unchargedNanos;
  private int commands;

  FairQueue(WaitingRoom shared, FloodControl floods) {
    this.floods = floods;
    room = shared.new Line();
    reserve = shared.new Line();
    unanswered = new LargeCommands(shared);
  }

  int size() {
    return commands;
  }

  /** Returns the commands that have found no room. */
  List<Taken> add(Request request, long now) {
    var refused = new ArrayList<Taken>(0);
    if (request.isOrder()) {
      add(orders, new Part(request, null), refused);
      return refused;
    }
    if (request.isPostings()) {
      add(Caller.EFFECTS.principal(), new Part(request, null), now, refused);
      return refused;
    }
    String sole = request.principal(0);
    boolean hasThrottled = false;
    for (int slot = 0; slot < request.size(); slot++) {
      String principal = request.principal(slot);
      sole = principal.equals(sole) ? sole : Request.NOBODY;
      hasThrottled |= floods.isThrottled(principal);
    }
    if (hasThrottled && sole.equals(Request.NOBODY)) {
      split(request).forEach((name, slots) -> add(name, new Part(request, slots), now, refused));
    } else {
      add(sole, new Part(request, null), now, refused);
    }
    return refused;
  }

  /** Null if nothing is due. Unless it is a refusal, {@link #spent} must follow. */
  @Nullable Taken poll(long now) {
    if (!orders.parts.isEmpty()) {
      served = null;
      return take(orders, null);
    }
    for (int left = turns.size(); left > 0; left--) {
      Flow flow = turns.getFirst();
      if (nanosUntilOverdue(flow, now) <= 0) {
        return takeInTurn(flow, floods.isThrottled(flow.principal) ? FLOODING : FULL);
      }
      if (flow.nanosUntilTurn(now) <= 0) {
        return takeInTurn(flow, null);
      }
      turns.addLast(turns.removeFirst());
    }
    return null;
  }

  /** Notes how long the command that was polled last has run. */
  void spent(Taken command, long nanos, long now) {
    // Charging a whole turn's time to whoever completes it is right on average, and cheap.
    unchargedNanos += nanos;
    if (unchargedNanos >= TURN_NANOS) {
      String principal = command.request.principal(command.slot);
      if (!principal.equals(Request.NOBODY)) {
        floods.charge(principal, unchargedNanos, now);
      }
      unchargedNanos = 0;
    }
    Flow flow = served;
    if (flow == null) {
      return;
    }
    flow.turnNanos += nanos;
    if (flow.turnNanos >= TURN_NANOS || flow.parts.isEmpty()) {
      flow.notBefore = floods.nextTurnAt(flow.principal, flow.turnNanos, now);
      flow.turnNanos = 0;
      if (flow.equals(turns.peekFirst())) {
        turns.addLast(turns.removeFirst());
      }
    }
  }

  /** Zero or less if {@link #poll} has something now, and the most if no time would change that. */
  long nanosUntilDue(long now) {
    long least = orders.parts.isEmpty() ? Long.MAX_VALUE : 0;
    for (Iterator<Flow> all = turns.iterator(); least > 0 && all.hasNext(); ) {
      Flow flow = all.next();
      least = Math.min(least, Math.min(flow.nanosUntilTurn(now), nanosUntilOverdue(flow, now)));
    }
    return least;
  }

  /** Takes out all that waits of some requests. */
  List<Taken> remove(Predicate<Request> which) {
    var removed = new ArrayList<Taken>();
    remove(orders, which, removed);
    turns.forEach(flow -> remove(flow, which, removed));
    turns.removeIf(flow -> flow.parts.isEmpty());
    flows.values().removeIf(flow -> flow.parts.isEmpty());
    return removed;
  }

  private void remove(Flow flow, Predicate<Request> which, List<Taken> removed) {
    for (int left = flow.parts.size(); left > 0; left--) {
      Part part = flow.parts.getFirst();
      if (!which.test(part.request)) {
        flow.parts.addLast(flow.parts.removeFirst());
        continue;
      }
      while (part.next < part.size) {
        removed.add(take(flow, null));
      }
    }
  }

  private Map<String, List<Integer>> split(Request request) {
    var slots = new LinkedHashMap<String, List<Integer>>();
    for (int slot = 0; slot < request.size(); slot++) {
      String principal = request.principal(slot);
      String flow = floods.isThrottled(principal) ? principal : Request.NOBODY;
      slots.computeIfAbsent(flow, _ -> new ArrayList<>()).add(slot);
    }
    return slots;
  }

  private void add(String sender, Part part, long now, List<Taken> refused) {
    String principal = floods.payerOf(sender);
    Flow known = flows.get(principal);
    Flow flow = known != null ? known : new Flow(principal, floods.nextTurnAt(principal, 0, now));
    if (add(flow, part, refused) && known == null) {
      flows.put(principal, flow);
      turns.addLast(flow);
    }
  }

  private boolean add(Flow flow, Part part, List<Taken> refused) {
    if (!admit(flow, part)) {
      for (int index = 0; index < part.size; index++) {
        refused.add(new Taken(part.request, part.slot(index), FULL));
      }
      return false;
    }
    flow.parts.addLast(part);
    flow.bytes += part.bytes;
    commands += part.size;
    return true;
  }

  private boolean admit(Flow flow, Part part) {
    if (!flow.equals(orders) && !unanswered.admits(flow.principal, part.size, part.bytes)) {
      return false;
    }
    part.inReserve = commands >= MAX_COMMANDS || !room.admit(part.bytes);
    boolean light = flow.bytes + part.bytes <= LIGHT_BYTES;
    return !part.inReserve || (light && commands < 2 * MAX_COMMANDS && reserve.admit(part.bytes));
  }

  private long nanosUntilOverdue(Flow flow, long now) {
    long patience = floods.isThrottled(flow.principal) ? THROTTLED_PATIENCE_NANOS : PATIENCE_NANOS;
    return flow.parts.getFirst().request.arrivedNanos + patience - now;
  }

  private Taken takeInTurn(Flow flow, @Nullable Reply refusal) {
    served = flow;
    Taken taken = take(flow, refusal);
    if (flow.parts.isEmpty()) {
      flows.remove(turns.removeFirst().principal);
    }
    return taken;
  }

  private Taken take(Flow flow, @Nullable Reply refusal) {
    Part part = flow.parts.getFirst();
    int slot = part.slot(part.next++);
    commands--;
    if (part.next == part.size) {
      flow.parts.removeFirst();
      flow.bytes -= part.bytes;
      unanswered.hold(flow.principal, part.size, part.bytes, part.request.result);
      (part.inReserve ? reserve : room).release(part.bytes);
    }
    return new Taken(part.request, slot, refusal);
  }
}
