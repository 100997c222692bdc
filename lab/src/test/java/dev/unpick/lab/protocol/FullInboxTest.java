package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import dev.unpick.testkit.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Calls that a slow repair holds back pile up in the inbox, and the repair needs new calls of its
 * own.
 */
final class FullInboxTest {
  private static final int BUMPS = 30_000;
  private static final int FLOODS = 110;
  private static final int CALLS_PER_FLOOD = 1000;

  record Key(String key) {}

  private static final Table GAUGE = Table.of("hot", "gauge");
  private static final Field<Long> LEVEL = GAUGE.integer("level");
  private static final Field<Long> NOTES = GAUGE.counter("notes");
  private static final Endpoint<Key> BUMP = new Endpoint<>("hot", "bump", Key.class, "key");
  private static final Endpoint<Key> NOTE = new Endpoint<>("hot", "note", Key.class, "key");
  private static final Endpoint<Key> FLOOD = new Endpoint<>("hot", "flood", Key.class, "key");
  private static final Endpoint<Key> RELAY = new Endpoint<>("hot", "relay", Key.class, "key");

  private final TestCluster unpick = TestCluster.of(catalog(), Settings.defaults("test"));
  private final Timeline timeline = unpick.cluster().timeline();
  private final Group partition = unpick.cluster().group(1);

  private static Catalog catalog() {
    var catalog = new Catalog();
    catalog.add(
        Service.named("hot")
            .tables(GAUGE)
            .handler(Handler.of(BUMP, 1, FullInboxTest::bump))
            .handler(Handler.of(NOTE, 1, (context, in) -> context.row(GAUGE, in.key).add(NOTES, 1)))
            .handler(Handler.of(FLOOD, 1, FullInboxTest::bumpOften))
            .handler(Handler.of(RELAY, 1, (context, in) -> context.call("on", NOTE, in)))
            .build(),
        1);
    return catalog;
  }

  private static void bump(Context context, Key in) {
    Row gauge = context.row(GAUGE, in.key);
    long level = gauge.get(LEVEL);
    gauge.set(LEVEL, level + 1);
    if (level < BUMPS) {
      context.call("low", NOTE, new Key("log"));
    }
  }

  private static void bumpOften(Context context, Key in) {
    for (int call = 0; call < CALLS_PER_FLOOD; call++) {
      context.call("bump" + call, BUMP, new Key("hot"));
    }
  }

  @Test
  void aRepairEndsAlthoughTheCallsThatItHoldsBackPileUp() {
    unpick.settleAfterEachWrite(false);
    unpick.as("ann").insert(GAUGE, "hot", Map.of("level", 0));
    unpick.as("ann").insert(GAUGE, "log", Map.of());
    unpick.as("ann").insert(GAUGE, "elsewhere", Map.of());
    unpick.as("agent").set(LEVEL, "hot", 1_000_000L);
    // Fences widen only if history is repaired more slowly than it was written.
    flood(BUMPS / CALLS_PER_FLOOD);
    unpick.settle();
    partition.holdRepair(true);
    RepairView repair = unpick.startRevoking("agent");
    repairSlowlyUntilFenced(repair);

    long before = unpick.get(LEVEL, "hot");
    flood(FLOODS);
    unpick.as("ann").call(RELAY, new Key("elsewhere"));
    timeline.runFor(Duration.ofMillis(100));
    assertThat(unpick.get(LEVEL, "hot")).as("the fence holds every call").isEqualTo(before);
    assertThat(unpick.get(NOTES, "elsewhere")).as("another key goes on").isEqualTo(1);
    partition.holdRepair(false);
    unpick.finish(repair);

    assertThat(unpick.show(repair).fences()).isPositive();
    assertThat(unpick.get(LEVEL, "hot")).isEqualTo(BUMPS + FLOODS * CALLS_PER_FLOOD);
    assertThat(unpick.get(NOTES, "log")).isEqualTo(BUMPS);
    assertThat(unpick.get(NOTES, "elsewhere")).isEqualTo(1);
  }

  private void flood(int times) {
    for (int flood = 0; flood < times; flood++) {
      unpick.as("ann").call(FLOOD, new Key("front"));
    }
  }

  /**
   * A slice or two every 100 ms, for longer than the coordinator waits before it widens the fences.
   */
  private void repairSlowlyUntilFenced(RepairView repair) {
    for (int round = 0; round < 45; round++) {
      timeline.runFor(Duration.ofMillis(100));
      partition.holdRepair(false);
      partition.submit(new Command.Get(GAUGE.name(), "hot", List.of()), _ -> {});
      timeline.runFor(Duration.ofNanos(250_000));
      partition.holdRepair(true);
      unpick.show(repair);
    }
    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.APPLYING);
  }
}
