package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.Conditions;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A key that takes many jobs to switch turns nobody away meanwhile. */
final class LargeSwitchTest {
  record Fill(String store, int from, int to) {}

  record Count(String store, String from) {}

  private static final int BINS = 2000;
  private static final int PER_FILL = 100;
  private static final Table BIN = Table.scannable("stores", "bin");
  private static final Field<Long> STOCK = BIN.counter("stock");
  private static final Table TALLY = Table.of("stores", "tally");
  private static final Field<Long> FOUND = TALLY.integer("found");
  private static final Endpoint<Fill> FILL = new Endpoint<>("stores", "fill", Fill.class, "store");
  private static final Endpoint<Count> COUNT =
      new Endpoint<>("stores", "count", Count.class, "store");

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("stores")
              .tables(BIN, TALLY)
              .handler(Handler.of(FILL, 1, LargeSwitchTest::fill))
              .handler(Handler.of(COUNT, 1, LargeSwitchTest::count))
              .build());
  private final MemoryCluster cluster = unpick.cluster();
  private final Group group = cluster.partitionOf("stores", "s");
  private final Actor ann = unpick.as("ann");

  private static String bin(int number) {
    return "s/" + (10_000 + number);
  }

  private static void fill(Context context, Fill in) {
    for (int number = in.from; number < in.to; number++) {
      Row bin = context.row(BIN, bin(number));
      (bin.exists() ? bin : bin.insert()).add(STOCK, 10);
    }
  }

  private static void count(Context context, Count in) {
    long found =
        context.scan(BIN, in.from, "s/~", 3).stream().mapToLong(bin -> bin.get(STOCK)).sum();
    context.row(TALLY, "s").insert().set(FOUND, found);
  }

  /** The agent adds to every bin, and makes a few more. The switch stops after its first rows. */
  private RepairView halfSwitched() {
    for (int from = 0; from < BINS; from += PER_FILL) {
      ann.call(FILL, new Fill("s", from, from + PER_FILL));
      unpick.as("bot").call(FILL, new Fill("s", from, from + PER_FILL));
    }
    unpick.as("bot").call(FILL, new Fill("s", BINS, BINS + 5));
    unpick.settleAfterEachWrite(false);
    cluster.setConditions(
        new Conditions() {
          @Override
          public long jobDelay(int group) {
            return 50_000;
          }
        });
    RepairView repair = unpick.startRevoking("bot");
    assertThat(
            cluster
                .timeline()
                .runUntil(
                    () -> Objects.equals(unpick.get(STOCK, bin(0)), 10L), Duration.ofSeconds(10)))
        .isTrue();
    assertThat(unpick.get(STOCK, bin(BINS - 1))).isEqualTo(20);
    return repair;
  }

  @Test
  void aScanHasTheRowsInItsWaySwitched() {
    halfSwitched();

    ann.call(COUNT, new Count("s", bin(BINS - 2)));

    assertThat(unpick.get(FOUND, "s")).isEqualTo(20);
    assertThat(unpick.get(STOCK, bin(BINS - 3))).isEqualTo(20);
  }

  @Test
  void aNewLeaderSwitchesNoRowTwice() {
    RepairView repair = halfSwitched();
    ann.call(COUNT, new Count("s", bin(BINS - 2)));

    group.restart();
    unpick.finish(repair);

    assertThat(IntStream.range(0, BINS).mapToObj(number -> unpick.get(STOCK, bin(number))))
        .containsOnly(10L);
    assertThat(unpick.exists(BIN, bin(BINS))).isFalse();
  }
}
