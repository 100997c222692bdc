package dev.unpick.oracle;

import static dev.unpick.oracle.Findings.Kind.BROKEN_CALL;

import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Handler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries calls from their parents to where they run. A call that was sent live waits in its lane
 * for its record, and one that exists only in the replay is given its position here.
 */
final class Calls {
  /** The order in which one action's calls to one key run. */
  private static final Comparator<Call> PLACES =
      Comparator.comparingInt((Call call) -> call.wasSentLive() ? call.index() : call.after())
          .thenComparingInt(call -> call.wasSentLive() ? -1 : call.index());

  /** A call that exists only in the replay, placed. */
  record Created(int partition, Action action, String input) {}

  /** The calls from one partition to one key, which run in the order of their sending. */
  private record Lane(int source, String service, String key) {}

  /** A live call that has not run yet. */
  private static final class Sent {
    private final Position parent;
    private final Call call;
    private @Nullable String input;
    private final List<Consumer<Position>> followers = new ArrayList<>();

    private Sent(Position parent, Call call) {
      this.parent = parent;
      this.call = call;
    }
  }

  private final Catalog catalog;
  private final Findings findings;
  private final @Nullable LostHistory lost;
  private final Exemptions exemptions;
  private final Erasures erasures;
  private final Map<Lane, ArrayDeque<Sent>> lanes = new HashMap<>();
  private final PriorityQueue<Created> created =
      new PriorityQueue<>(Comparator.comparing((Created call) -> call.action.position()));

  /** A replay's call follows these like any other that was sent before it. */
  private final PriorityQueue<Action> orphans =
      new PriorityQueue<>(
          Comparator.comparing((Action call) -> originOf(call).parent())
              .thenComparingInt(call -> originOf(call).index()));

  Calls(
      Catalog catalog,
      Findings findings,
      @Nullable LostHistory lost,
      Exemptions exemptions,
      Erasures erasures) {
    this.erasures = erasures;
    this.exemptions = exemptions;
    orphans.addAll(exemptions.orphans());
    this.lost = lost;
    this.catalog = catalog;
    this.findings = findings;
    if (lost != null) {
      orphans.addAll(lost.orphans());
    }
  }

  /** The earliest replay-only call that is yet to run. */
  @Nullable Created nextCreated() {
    return created.peek();
  }

  Created takeCreated() {
    return created.remove();
  }

  /**
   * Sends the calls of the run that an action now has, and withdraws its other recorded ones. Any
   * places will do that run the calls to one key in their order, so the engine's are taken and
   * checked.
   */
  void send(int partition, Revised stored, List<Call> calls) {
    Action parent = stored.action();
    sendOrphansBefore(parent.position());
    List<Call> recorded = parent.run().calls();
    if (calls.equals(recorded)) {
      for (Call call : recorded) {
        var sent = new Sent(parent.position(), call);
        sent.input = call.input();
        enqueue(partition, sent);
      }
      return;
    }
    var live = new LinkedHashMap<List<String>, Sent>();
    recorded.forEach(call -> live.put(identity(call), new Sent(parent.position(), call)));
    var claimed = new HashMap<List<String>, Call>();
    stored.current().calls().forEach(call -> claimed.put(identity(call), call));
    var previous = new HashMap<Lane, Call>();
    boolean mayMove = stored.revisions().size() > 1 || !keepTheirOrder(recorded, calls);
    for (Call made : calls) {
      var lane = new Lane(partition, made.service(), made.key());
      Sent sent = live.get(identity(made));
      Call call =
          claimed
              .getOrDefault(
                  identity(made),
                  sent != null ? sent.call : made.placed(made.index(), Call.FIRST, null))
              .withInput(made.input());
      Call before = previous.put(lane, call);
      if (before != null && PLACES.compare(before, call) >= 0) {
        findings.add(BROKEN_CALL, 1, () -> call + " does not run after " + before);
      }
      if (!mayMove && sent != null && !call.wasSentLive()) {
        findings.add(BROKEN_CALL, 1, () -> call + " has moved, though the order is as it was");
      }
      if (sent != null && call.wasSentLive()) {
        sent.input = call.input();
      } else if (call.after() >= 0) {
        Call sibling = recorded.get(call.after());
        if (!lane.equals(new Lane(partition, sibling.service(), sibling.key()))) {
          findings.add(BROKEN_CALL, 1, () -> call + " follows another key's " + sibling);
        }
        create(partition, parent, call, live.get(identity(sibling)));
      } else {
        ArrayDeque<Sent> earlier = lanes.get(lane);
        create(partition, parent, call, earlier == null ? null : earlier.getLast());
      }
    }
    live.values().forEach(sent -> enqueue(partition, sent));
  }

  private void sendOrphansBefore(Position position) {
    while (!orphans.isEmpty() && originOf(orphans.element()).parent().isBefore(position)) {
      Action orphan = orphans.remove();
      Origin.Called origin = originOf(orphan);
      String service = catalog.ofPartition(orphan.position().partition()).name();
      var call =
          new Call(
              origin.name(),
              service,
              orphan.handler(),
              orphan.key(),
              "",
              origin.index(),
              Call.LIVE,
              null);
      enqueue(origin.source(), new Sent(origin.parent(), call));
    }
  }

  private static Origin.Called originOf(Action call) {
    return (Origin.Called) call.origin();
  }

  /** Whether the calls that two runs both make come in the same order. */
  private static boolean keepTheirOrder(List<Call> first, List<Call> second) {
    var one = new LinkedHashSet<>(first.stream().map(Calls::identity).toList());
    var other = new LinkedHashSet<>(second.stream().map(Calls::identity).toList());
    one.retainAll(other);
    other.retainAll(one);
    return List.copyOf(one).equals(List.copyOf(other));
  }

  static List<String> identity(Call call) {
    return List.of(call.name(), call.service(), call.handler(), call.key());
  }

  private void enqueue(int partition, Sent sent) {
    if (isUnsettled(sent.call)) {
      return;
    }
    var lane = new Lane(partition, sent.call.service(), sent.call.key());
    lanes.computeIfAbsent(lane, _ -> new ArrayDeque<>(2)).add(sent);
  }

  private boolean isUnsettled(Call call) {
    return exemptions.isUnsettled(catalog.targetOf(call), call.key());
  }

  /** A predecessor that has already run is not needed: it ran before the parent. */
  private void create(int source, Action parent, Call call, @Nullable Sent predecessor) {
    if (isUnsettled(call)) {
      return;
    }
    int index = call.index();
    Deployment service = catalog.serviceOrThrow(call.service());
    Handler<?> handler = service.latest(call.handler());
    int depth = parent.origin() instanceof Origin.Called called ? called.depth() + 1 : 1;
    Consumer<Position> place =
        ran -> {
          var action =
              new Action(
                  erasures.place(
                      service.partitionOf(call.key()),
                      call.key(),
                      parent.rootEra(),
                      ran,
                      it -> parent.position().child(index, call.identity(), it)),
                  parent.wallMicros(),
                  new Origin.Called(
                      source,
                      parent.position(),
                      call.name(),
                      index,
                      depth,
                      service.partitionOf(call.key()),
                      null),
                  call.key(),
                  call.handler(),
                  handler == null ? 0 : handler.version(),
                  Run.CANCELLED);
          created.add(new Created(service.partitionOf(call.key()), action, call.input()));
        };
    if (predecessor == null) {
      place.accept(Position.START);
    } else {
      predecessor.followers.add(place);
    }
  }

  /** The input that a recorded call's parent now gives it, or null if it gives none. */
  @Nullable String offerTo(int partition, Revised call, Origin.Called origin) {
    Action action = call.action();
    if (exemptions.isUnsettled(partition, action.key())) {
      return call.offered();
    }
    Sent sent = action.position().isLive() ? arrive(partition, action, origin) : null;
    if (exemptions.hasExpiredParent(action)) {
      return call.offered();
    }
    if (sent != null
        && !Objects.equals(sent.input, call.offered())
        && exemptions.mayBeAheadOfParent(call, sent.call)) {
      // Its input is taken on the engine's word, so a report must not pass it as checked.
      var _ = findings.exempt(call, Oracle.Exemption.UNDER_REPAIR);
      return call.offered();
    }
    return sent == null ? null : sent.input;
  }

  private @Nullable Sent arrive(int partition, Action action, Origin.Called origin) {
    sendOrphansBefore(action.position());
    Deployment service = catalog.ofPartition(partition);
    var lane = new Lane(origin.source(), service.name(), action.key());
    ArrayDeque<Sent> waiting = lanes.get(lane);
    Sent sent = waiting == null ? null : find(waiting, action, origin);
    if (waiting == null || sent == null) {

      findings.add(BROKEN_CALL, 1, () -> "ran twice, unsent or before its parent: " + action);
      return null;
    }
    Sent first = waiting.getFirst();
    // A lost action's call ran in a history without those of a replaced leader's last actions.
    if (!sent.equals(first) && (lost == null || !lost.has(sent.parent))) {
      findings.add(
          BROKEN_CALL, 1, () -> action + " overtook " + first.call + " of " + first.parent);
    }
    if (!sent.equals(first)) {
      // What follows it also follows the calls that it has passed.
      waiting.stream()
          .takeWhile(it -> !it.equals(sent))
          .reduce((_, later) -> later)
          .ifPresent(passed -> passed.followers.addAll(sent.followers));
      sent.followers.clear();
    }
    waiting.remove(sent);
    if (waiting.isEmpty()) {
      lanes.remove(lane);
    }
    sent.followers.forEach(follower -> follower.accept(action.position()));
    return sent;
  }

  private static @Nullable Sent find(ArrayDeque<Sent> waiting, Action action, Origin.Called by) {
    for (Sent sent : waiting) {
      if (sent.parent.equals(by.parent())
          && sent.call.name().equals(by.name())
          && sent.call.handler().equals(action.handler())) {
        return sent;
      }
    }
    return null;
  }

  /** No repair is done while a replay-only call still waits behind a live one. */
  void checkAllRan(@Nullable BiConsumer<Position, Call> inFlight) {
    for (ArrayDeque<Sent> waiting : lanes.values()) {
      for (Sent sent : waiting) {
        // A lost call is not run again if a repair has withdrawn it.
        boolean isDue = inFlight == null && (lost == null || sent.input != null);
        if (inFlight != null && sent.input != null) {
          inFlight.accept(sent.parent, sent.call);
        }
        findings.add(
            BROKEN_CALL,
            sent.followers.size() + (isDue ? 1 : 0),
            () -> "never ran, or holds up a replay's: " + sent.call + " of " + sent.parent);
      }
    }
  }
}
