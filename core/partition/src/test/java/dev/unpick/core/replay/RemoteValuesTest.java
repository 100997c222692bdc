package dev.unpick.core.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class RemoteValuesTest {
  private static final RowRef ROW = new RowRef(0, "k");
  private static final Value OLD = Value.ofCount(1);
  private static final Value NEW = Value.ofCount(2);

  private final RemoteValues values = new RemoteValues(new MemoryStore(), Spaces.ofEpoch(1));

  /** Only the readers of the points that are assigned are visited again. */
  @Test
  void aWorkerNeverSeesAnAssignmentBeyondItsEnd() {
    assign(30, OLD);
    var writer =
        CompletableFuture.runAsync(
            () -> {
              for (int round = 0; round < 500_000; round++) {
                assign(15, NEW);
                assign(30, OLD);
              }
            });

    long wrong = 0;
    do {
      wrong += OLD.equals(values.at(1, ROW, 1, Position.after(20), null, Value::ofCount)) ? 0 : 1;
    } while (!writer.isDone());

    writer.join();
    assertThat(wrong).isZero();
  }

  private void assign(long lastClock, Value value) {
    assign(
        new RemoteValues.Assignment(
            1, ROW, 1, Position.after(10), Position.after(lastClock), value));
  }

  private void assign(RemoteValues.Assignment said) {
    values.assign(RemoteCell.of(said), said);
  }

  @Test
  void aValueAtAnAddressIsOfTheSameCell_andOfNoOther() {
    assign(30, OLD);
    assign(
        new RemoteValues.Assignment(1, ROW, 1, Position.after(20), Position.after(40), null)
            .storedAt(2));

    assertThat(values.at(1, ROW, 1, Position.after(19), null, Value::ofCount)).isEqualTo(OLD);
    assertThat(values.at(1, ROW, 1, Position.after(20), null, Value::ofCount)).isEqualTo(NEW);
    assertThat(values.at(1, ROW, 2, Position.after(20), null, Value::ofCount)).isNull();
  }

  @Test
  void onlyASoleAssignmentThatNobodyHasReadIsForgotten() {
    Position point = Position.after(5);
    Function<String, RemoteValues.Assignment> said =
        key -> new RemoteValues.Assignment(1, new RowRef(0, key), 1, point, point, Value.Flag.TRUE);
    List.of("unread", "read", "twice", "twice").forEach(key -> assign(said.apply(key)));
    var _ = values.at(1, new RowRef(0, "read"), 1, point, null, Value::ofCount);

    assertThat(values.forgetIfUnread(RemoteCell.of(said.apply("read")), () -> true)).isFalse();
    assertThat(values.forgetIfUnread(RemoteCell.of(said.apply("twice")), () -> true)).isFalse();
    assertThat(values.forgetIfUnread(RemoteCell.of(said.apply("unread")), () -> false)).isFalse();
    assertThat(values.forgetIfUnread(RemoteCell.of(said.apply("unread")), () -> true)).isTrue();
    assertThat(values.at(1, new RowRef(0, "unread"), 1, point, null, Value::ofCount)).isNull();
    assertThat(values.at(1, new RowRef(0, "read"), 1, point, null, Value::ofCount))
        .isEqualTo(Value.Flag.TRUE);
  }
}
