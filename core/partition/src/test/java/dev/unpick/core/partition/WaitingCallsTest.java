package dev.unpick.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.link.Delivery;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Era;
import dev.unpick.model.history.Origin;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

final class WaitingCallsTest {
  @Test
  void callsThatAnEarlierReleaseLeftKeepTheirOrderInEachLane() {
    var store = new MemoryStore();
    var earlier = new Staging(store, 1, 16);
    List<Delivery> calls = List.of(call("a", "1"), call("b", "2"), call("a", "3"));
    for (int index = 0; index < calls.size(); index++) {
      earlier.put(Spaces.INBOX, Keys.of(7L + index), Delivery.CODEC.encode(calls.get(index)));
    }
    store.apply(Objects.requireNonNull(earlier.seal()));

    var first = new Staging(store, 2, 16);
    new WaitingCalls(first).add(call("a", "4"));
    store.apply(Objects.requireNonNull(first.seal()));
    var waiting = new WaitingCalls(new Staging(store, 3, 16));

    var inputs = new ArrayList<String>();
    for (Delivery.Lane lane : waiting.lanesAfter(null, 10)) {
      for (WaitingCalls.Waiting next;
          (next = waiting.first(lane)) != null;
          waiting.removeFirst(lane)) {
        inputs.add(next.delivery().input());
      }
    }
    assertThat(inputs).containsExactly("1", "3", "4", "2");
    assertThat(waiting.count()).isZero();
  }

  @Test
  void aCorrectedCallMayStillHaveRunBefore() {
    var waiting = new WaitingCalls(new Staging(new MemoryStore(), 1, 16));
    Delivery call = call("a", "1").againIf(true);
    waiting.add(call);

    waiting.correct(waiting.first(call.lane()), "2", 0);

    assertThat(waiting.first(call.lane()).delivery())
        .isEqualTo(new Delivery(call.origin(), "a", "post", "2", true, false, 0, 0, Era.FIRST));
  }

  private static Delivery call(String key, String input) {
    return new Delivery(
        new Origin.Called(1, Position.live(1, 1), input, 0, 0, 0, null),
        key,
        "post",
        input,
        Era.FIRST);
  }
}
