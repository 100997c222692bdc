package dev.unpick.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Receipts;
import io.vertx.core.Context;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpServerResponse;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ten rows, each larger than a chunk, on a node with room for three and an I/O thread by hand. */
class BatchResponseTest {
  private static final int ROWS = 10;
  private static final int ROW_CHARS = 300_000;
  private static final long ROOM = 3 * ROW_CHARS;

  private long nanos;
  private final Allowance allowance = new Allowance(ROOM, () -> nanos);
  private final Queue<Handler<?>> turns = new ArrayDeque<>();
  private final List<String> written = new ArrayList<>();
  private final BatchResponse results;
  private boolean full;
  private boolean closed;

  BatchResponseTest(@TempDir Path secrets) {
    Context context = fake(Context.class, (_, _, given) -> turns.add((Handler<?>) given[0]));
    HttpServerResponse response =
        fake(
            HttpServerResponse.class,
            (self, method, given) ->
                switch (method.getName()) {
                  case "closed" -> closed;
                  case "reset" -> {
                    closed = true;
                    yield null;
                  }
                  case "writeQueueFull" -> full;
                  case "ended", "headWritten" -> false;
                  case "write", "end" -> {
                    written.add(given[0].toString());
                    yield null;
                  }
                  default -> self;
                });
    var receipts = new Receipts("test", KeyRing.createIfMissing(secrets));
    results = new BatchResponse(context, response, receipts, new Metrics(), allowance);
  }

  private void readRows() {
    Cells row = Cells.of(Value.Flag.TRUE, new Value.Text("x".repeat(ROW_CHARS)));
    var read = new Reply.Read(null, new Receipt(1, new RowRef(1, "k"), 1, 3, row, 0, false));
    answerAll(read);
  }

  private void answerAll(Reply reply) {
    BatchResponse.Part part = results.new Part();
    for (int index = 0; index < ROWS; index++) {
      part.accept(part.expect(0), reply);
    }
    results.expectNoMore();
    part.flush();
  }

  private static <T> T fake(Class<T> type, InvocationHandler calls) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
  }

  @SuppressWarnings("NullAway") // Vert.x gives its tasks a null.
  private void turn() {
    turns.remove().handle(null);
  }

  @Test
  void rowsPastTheAllowanceAreRefusedAndTheRestGoOneChunkATurn() {
    readRows();
    turn();
    assertThat(written).hasSize(1);
    while (!turns.isEmpty()) {
      turn();
    }

    assertThat(String.join("", written).lines())
        .hasSize(ROWS)
        .filteredOn(line -> line.contains("problem:overloaded"))
        .hasSize(ROWS - 4);
    assertAllIsFree();
  }

  @Test
  void aClientThatLeavesGivesItsRoomBack() {
    readRows();
    full = true;
    turn();
    assertThat(take(ROW_CHARS)).isFalse();

    closed = true;
    results.flush();
    turn();

    assertThat(written).isEmpty();
    assertAllIsFree();
  }

  @Test
  void aClientThatDoesNotReadIsCutOffOnceItsRoomIsNeeded() {
    readRows();
    full = true;
    turn();
    nanos += Allowance.GRACE_NANOS;

    assertAllIsFree();
    turn();

    assertThat(closed).isTrue();
  }

  @Test
  void aStreamWithNothingToWriteDoesNotWaitForItsClient() {
    var stalls = new ArrayList<Boolean>();
    results.stream(
        new BatchResponse.Progress() {
          @Override
          public void answered(long bytesHeld) {
            results.flush(); // As another thread may, in the middle of a write.
          }

          @Override
          public void awaitsClient(boolean awaits) {
            stalls.add(awaits);
          }
        });
    for (var part : List.of(results.new Part(), results.new Part())) {
      part.accept(part.expect(0), Bodies.NO_ROOM);
    }
    results.flush();
    turn();

    full = true;
    turn();

    assertThat(stalls).as("no later result would end the stall").isEmpty();
  }

  private boolean take(long bytes) {
    return allowance.new Holding(() -> {}).take(bytes);
  }

  private void assertAllIsFree() {
    assertThat(take(ROOM - 1)).isTrue();
    assertThat(take(ROW_CHARS)).isTrue();
  }

  @Test
  void answersPastTheAllowanceAreDroppedWithoutDenyingTheirWrites() {
    var done = new Reply.Done(new ActionId(1, Position.START), "1".repeat(ROW_CHARS), null);
    answerAll(done);
    while (!turns.isEmpty()) {
      turn();
    }

    assertThat(String.join("", written).lines().map(line -> line.contains("problem:unavailable")))
        .hasSize(ROWS)
        .filteredOn(dropped -> dropped)
        .hasSize(ROWS - 4);
    assertAllIsFree();
  }
}
