package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.Amendment;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lines are written at a wrong rate, and only after all of them do statements add them up. */
final class FarReadersTest {
  private static final int LINES = 4000;
  private static final String KEY = "account".repeat(20);

  record Page(String key, int first, int lines) {}

  private final Table row = Table.of("billing", "row");
  private final Field<Long> cents = row.integer("cents");
  private final Endpoint<Page> write = new Endpoint<>("billing", "write", Page.class, "key");
  private final Endpoint<Page> add = new Endpoint<>("billing", "add", Page.class, "key");
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(billing(), 1),
          new Settings("test", Duration.ofDays(30), 2048, 1, () -> {}));
  private final Group partition = unpick.cluster().group(1);
  private int visited;

  private Service billing() {
    return Service.named("billing")
        .tables(row)
        .handler(
            Handler.of(
                write,
                1,
                (context, in) -> {
                  long rate = context.row(row, in.key()).get(cents);
                  for (int line = in.first(); line < in.first() + in.lines(); line++) {
                    context.row(row, in.key() + "/" + line).insert().set(cents, rate);
                  }
                }))
        .handler(
            Handler.of(
                add,
                1,
                (context, in) -> {
                  long sum = 0;
                  for (int line = in.first(); line < in.first() + in.lines(); line++) {
                    sum += context.row(row, in.key() + "/" + line).get(cents);
                  }
                  context.row(row, in.key() + "/total" + in.first()).insert().set(cents, sum);
                }))
        .build();
  }

  @ParameterizedTest
  @CsvSource({"20, false", "20, true", "2, false", "2, true"})
  void theVisitsThatALeaderHoldsStayWithinItsMemory(int width, boolean backwards) {
    unpick.as("ann").insert(row, KEY, Map.of("cents", 5));
    unpick.as("bot").set(cents, KEY, 9L);
    unpick.settleAfterEachWrite(false);
    var pages =
        IntStream.range(0, LINES / width).mapToObj(n -> new Page(KEY, n * width, width)).toList();
    pages.forEach(page -> unpick.as("ann").call(write, page));
    (backwards ? pages.reversed() : pages).forEach(page -> unpick.as("ann").call(add, page));
    shortenMemory();

    var repair = unpick.startRevoking("bot");
    for (int third = 1; third <= 2; third++) {
      int due = third * 2 * pages.size() / 3;
      assertThat(unpick.cluster().timeline().runUntil(() -> visited > due, Duration.ofMinutes(1)))
          .isTrue();
      partition.restart();
    }
    unpick.finish(repair);

    assertThat(pages)
        .allMatch(
            page ->
                Long.valueOf(5L * width).equals(unpick.get(cents, KEY + "/total" + page.first())));
    assertThat(mostLoggedBytes(Tables.Epoch.QUEUE)).isBetween(1L, (long) LINES * KEY.length() / 4);
  }

  @Test
  void soDoTheSweepsOfManyAmendments() {
    unpick.as("ann").insert(row, KEY, Map.of("cents", 5));
    unpick.settleAfterEachWrite(false);
    Amendment[] undos =
        IntStream.range(0, LINES / 2)
            .mapToObj(line -> unpick.as("ann").call(write, new Page(KEY, line, 1)).action())
            .map(Amendment::undo)
            .toArray(Amendment[]::new);
    shortenMemory();

    unpick.amend(undos);

    assertThat(IntStream.range(0, undos.length))
        .noneMatch(it -> unpick.exists(row, KEY + "/" + it));
    assertThat(mostLoggedBytes(Tables.Epoch.SWEEPS)).isBetween(1L, 8L * undos.length);
  }

  private void shortenMemory() {
    unpick
        .cluster()
        .setConditions(
            new Conditions() {
              @Override
              public long memory(int group) {
                return 256 << 10;
              }

              @Override
              public void visited(int group, int visits) {
                visited += visits;
              }
            });
  }

  /** A queue's log has all that a leader holds of it, and that a new one loads. */
  private long mostLoggedBytes(char tag) {
    var sizes = new HashMap<ByteBuffer, Integer>();
    long most = 0;
    for (Batch batch : partition.log()) {
      for (Batch.Put put : batch.puts()) {
        if (Spaces.isOfEpoch(put.space()) && put.key()[0] == tag) {
          byte[] value = put.value();
          sizes.compute(ByteBuffer.wrap(put.key()), (_, _) -> value == null ? null : value.length);
        }
      }
      most = Math.max(most, sizes.values().stream().mapToLong(size -> size).sum());
    }
    return most;
  }
}
