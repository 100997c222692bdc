package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.PatchOrder;
import dev.unpick.model.view.TimeRange;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** A patch may turn a handler into a fact. */
final class FactInAPlanTest {
  record Scan(String bin) {}

  @Test
  void itsQuestionIsAnsweredForGoodOnThePlan() {
    Table bins = Table.of("depot", "bins");
    Field<Long> size = bins.integer("size");
    Field<Long> scanned = bins.integer("scanned");
    var scan = new Endpoint<>("depot", "scan", Scan.class, "bin");
    IntFunction<Handler<Scan>> times =
        factor ->
            Handler.of(
                scan,
                factor,
                (context, in) ->
                    context
                        .row(bins, in.bin)
                        .set(scanned, factor * context.row(bins, in.bin).get(size)));
    Service.Builder depot = Service.named("depot").tables(bins).handler(times.apply(1));
    TestCluster unpick =
        TestCluster.of(new Catalog().add(depot.build(), 1), Settings.defaults("test"));
    unpick.as("ann").insert(bins, "a", Map.of("size", 3));
    unpick.as("bot").set(size, "a", 100L);
    String action = unpick.as("ann").call(scan, new Scan("a")).action().toString();
    unpick.revoke("bot");
    unpick.deploy(depot.handler(times.apply(2).fact()).build());
    var operator = unpick.cluster().inspector(Viewer.operator("operator"));
    RepairView plan =
        operator.patch(unpick.author(), new PatchOrder("depot", "scan", 1, 2, TimeRange.ALL));
    unpick.await(plan, RepairView.State.PLANNED);

    operator.decide(DecisionOrder.of("rerun", "It was so", List.of(action)).onPlan(plan.id()));
    unpick.apply(plan);

    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.get(scanned, "a")).isEqualTo(6);
  }
}
