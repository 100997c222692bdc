package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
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
import java.util.function.BiConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RunOnLaterCodeTest {
  record Split(String bill) {}

  private static final Table BILLS = Table.of("cafe", "bills");
  private static final Field<Long> GUESTS = BILLS.integer("guests");
  private static final Field<Long> SHARE = BILLS.integer("share");
  private static final Endpoint<Split> SPLIT = new Endpoint<>("cafe", "split", Split.class, "bill");

  private final TestCluster unpick = TestCluster.of(cafe(1, RunOnLaterCodeTest::split));

  private static Service cafe(int version, BiConsumer<Context, Split> body) {
    return Service.named("cafe").tables(BILLS).handler(Handler.of(SPLIT, version, body)).build();
  }

  private static void split(Context context, Split in) {
    Row bill = context.row(BILLS, in.bill);
    bill.set(SHARE, 12 / bill.get(GUESTS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anActionThatNoLongerFailsStands_whicheverDecisionIsDraftedFirst(boolean runFirst) {
    unpick.as("ann").insert(BILLS, "a", Map.of("guests", 3));
    ActionId slip = unpick.as("ann").set(GUESTS, "a", 0L).action();
    unpick.as("bot").set(GUESTS, "a", 3L);
    ActionId split = unpick.as("ann").call(SPLIT, new Split("a")).action();
    unpick.revoke("bot");
    unpick.deploy(cafe(2, (context, in) -> context.row(BILLS, in.bill).set(SHARE, 12L)));
    long deployed = unpick.as("ann").insert(BILLS, "b", Map.of()).action().position().clock();
    var verdicts = List.of(Ruling.Verdict.run(split, deployed), Ruling.Verdict.cancel(slip));

    RepairView plan = unpick.plan("nobody");
    for (Ruling.Verdict verdict : runFirst ? verdicts : verdicts.reversed()) {
      unpick.order(new Control.Decide(unpick.author(), plan.id(), List.of(verdict)));
      unpick.await(plan, RepairView.State.PLANNED);
    }
    unpick.apply(plan);

    assertThat(unpick.get(SHARE, "a")).isEqualTo(4);
  }
}
