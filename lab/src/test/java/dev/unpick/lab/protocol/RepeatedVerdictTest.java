package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RepeatedVerdictTest {
  record Count(String bin) {}

  private static final Table BINS = Table.of("depot", "bins");
  private static final Field<Long> STOCK = BINS.integer("stock");
  private static final Field<Long> COUNTED = BINS.integer("counted");
  private static final Endpoint<Count> COUNT = new Endpoint<>("depot", "count", Count.class, "bin");

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("depot")
              .tables(BINS)
              .handler(Handler.of(COUNT, 1, RepeatedVerdictTest::count).fact())
              .build());

  private static void count(Context context, Count in) {
    Row bin = context.row(BINS, in.bin);
    bin.set(COUNTED, bin.get(STOCK));
  }

  @Test
  void aPlanRunsAFactOnTheSameOrderAsAnEarlierRepairDid() {
    unpick.as("ann").insert(BINS, "a", Map.of("stock", 1));
    unpick.as("first").set(STOCK, "a", 2L);
    unpick.as("second").set(STOCK, "a", 3L);
    ActionId fact = unpick.as("ann").call(COUNT, new Count("a")).action();
    var run = new Ruling.Verdict(fact, Ruling.Choice.REPLACE, Json.write(new Count("a")), 0);
    unpick.revoke("second");
    unpick.decide(run);
    RepairView plan = unpick.plan("first");

    unpick.order(new Control.Decide(unpick.author(), plan.id(), List.of(run)));
    unpick.apply(unpick.await(plan, RepairView.State.PLANNED));

    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.get(COUNTED, "a")).isEqualTo(1);
  }
}
