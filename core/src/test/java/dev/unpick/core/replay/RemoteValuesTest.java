package dev.unpick.core.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RemoteValuesTest {
  private static final RowRef ROW = new RowRef(0, "k");
  private static final Value OLD = Value.ofCount(1);
  private static final Value NEW = Value.ofCount(2);

  private final RemoteValues values = new RemoteValues();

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
      wrong += OLD.equals(values.at(1, ROW, 1, Position.after(20), null)) ? 0 : 1;
    } while (!writer.isDone());

    writer.join();
    assertThat(wrong).isZero();
  }

  private void assign(long lastClock, Value value) {
    values.assign(
        new RemoteValues.Assignment(
            1, ROW, 1, Position.after(10), Position.after(lastClock), value));
  }
}
