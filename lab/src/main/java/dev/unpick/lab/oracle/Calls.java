package dev.unpick.lab.oracle;

import static dev.unpick.lab.oracle.Findings.Kind.BROKEN_CALL;

import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Handler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries calls from their parents to where they run. A call that was sent live waits in its lane
 * for its record, and one that exists only in the replay is given its position here.
 */
final class Calls {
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
  private final Map<Lane, ArrayDeque<Sent>> lanes = new HashMap<>();
  private final PriorityQueue<Created> created =
      new PriorityQueue<>(Comparator.comparing((Created call) -> call.action.position()));

  Calls(Catalog catalog, Findings findings) {
    this.catalog = catalog;
    this.findings = findings;
  }

  /** The earliest replay-only call that is yet to run. */
  @Nullable Created nextCreated() {
    return created.peek();
  }

  Created takeCreated() {
    return created.remove();
  }

  /** Sends the calls of the run that an action now has, and withdraws its other recorded ones. */
  void send(int partition, Action parent, List<Call> calls) {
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
    var siblings = new HashMap<Lane, Sent>();
    for (int index = 0; index < calls.size(); index++) {
      Call call = calls.get(index);
      var lane = new Lane(partition, call.service(), call.key());
      Sent sent = live.get(identity(call));
      if (sent != null) {
        sent.input = call.input();
        siblings.put(lane, sent);
      } else {
        ArrayDeque<Sent> earlier = lanes.get(lane);
        Sent predecessor = siblings.getOrDefault(lane, earlier == null ? null : earlier.getLast());
        create(partition, parent, call, index, predecessor);
      }
    }
    live.values().forEach(sent -> enqueue(partition, sent));
  }

  static List<String> identity(Call call) {
    return List.of(call.name(), call.service(), call.handler(), call.key());
  }

  private void enqueue(int partition, Sent sent) {
    var lane = new Lane(partition, sent.call.service(), sent.call.key());
    lanes.computeIfAbsent(lane, _ -> new ArrayDeque<>(2)).add(sent);
  }

  /** A predecessor that has already run is not needed: it ran before the parent. */
  private void create(int source, Action parent, Call call, int index, @Nullable Sent predecessor) {
    Deployment service = catalog.serviceOrThrow(call.service());
    Handler<?> handler = service.latest(call.handler());
    int depth = parent.origin() instanceof Origin.Called called ? called.depth() + 1 : 1;
    Consumer<Position> place =
        ran -> {
          var action =
              new Action(
                  parent.position().child(index, call.identity(), ran),
                  parent.wallMicros(),
                  new Origin.Called(source, parent.position(), call.name(), index, depth),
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
  @Nullable String arrive(int partition, Action action, Origin.Called origin) {
    Deployment service = catalog.ofPartition(partition);
    var lane = new Lane(origin.source(), service.name(), action.key());
    ArrayDeque<Sent> waiting = lanes.get(lane);
    Sent sent = waiting == null ? null : find(waiting, action, origin);
    if (waiting == null || sent == null) {
      findings.add(BROKEN_CALL, 1, () -> "ran twice, unsent or before its parent: " + action);
      return null;
    }
    Sent first = waiting.getFirst();
    if (!sent.equals(first)) {
      findings.add(BROKEN_CALL, 1, () -> action + " overtook " + first.call);
    }
    waiting.remove(sent);
    if (waiting.isEmpty()) {
      lanes.remove(lane);
    }
    sent.followers.forEach(follower -> follower.accept(action.position()));
    return sent.input;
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
  void checkAllRan(boolean liveCallsMayBeInFlight) {
    for (ArrayDeque<Sent> waiting : lanes.values()) {
      for (Sent sent : waiting) {
        findings.add(
            BROKEN_CALL,
            sent.followers.size() + (liveCallsMayBeInFlight ? 0 : 1),
            () -> "never ran, or holds up a replay's: " + sent.call + " of " + sent.parent);
      }
    }
  }
}
