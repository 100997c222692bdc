package dev.unpick.testkit;

import static dev.unpick.testkit.ShopAndBank.ACCOUNTS;
import static dev.unpick.testkit.ShopAndBank.CHECKOUT;
import static dev.unpick.testkit.ShopAndBank.INSURE;
import static dev.unpick.testkit.ShopAndBank.INSURED;
import static dev.unpick.testkit.ShopAndBank.LIMIT;
import static dev.unpick.testkit.ShopAndBank.ORDERS;
import static dev.unpick.testkit.ShopAndBank.TARIFFS;
import static dev.unpick.testkit.ShopAndBank.VISITS;
import static dev.unpick.testkit.ShopAndBank.handler;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.ShopAndBank.In;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The bank has no part in the repair, but a call to the post waits for a look-up there. */
final class StuckCallInAnOutageTest {
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .tables(ORDERS)
              .handler(handler(CHECKOUT, StuckCallInAnOutageTest::checkout).calls(INSURE))
              .build(),
          Service.named("bank").tables(ACCOUNTS).build(),
          Service.named("post")
              .tables(TARIFFS)
              .handler(handler(INSURE, StuckCallInAnOutageTest::insure).writes(INSURED))
              .build());
  private final Actor ann = unpick.as("ann");

  private static void checkout(Context context, In in) {
    if (context.row(ORDERS, in.key()).get(VISITS) < in.number()) {
      context.call("insure", INSURE, in);
    }
  }

  private static void insure(Context context, In in) {
    long limit = context.lookUp(ACCOUNTS, "a").get(LIMIT);
    context.row(TARIFFS, in.key()).set(INSURED, limit + in.number());
  }

  @Test
  void whatTheCallsCannotReachIsPublishedWhileTheBankIsDown() {
    ann.insert(ACCOUNTS, "a", Map.of("limit", 100));
    ann.insert(TARIFFS, "a", Map.of());
    ann.insert(ORDERS, "a", Map.of("visits", 1));
    ActionId typo = ann.set(VISITS, "a", 9L).action();
    Group bank = unpick.cluster().partitionOf("bank", "a");
    bank.stop(0);
    unpick.settleAfterEachWrite(false);
    ann.call(CHECKOUT, new In("a", 10));
    ann.call(CHECKOUT, new In("a", 5));

    var order = new AmendmentOrder(List.of(Amendment.undo(typo)), "A typo", null, null);
    RepairView repair =
        unpick.cluster().inspector(Viewer.operator("operator")).amend(unpick.author(), order);
    unpick.order(new Control.Apply(unpick.author(), repair.id(), null));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(8));

    assertThat(unpick.get(VISITS, "a")).isEqualTo(1);
    bank.start();
    unpick.finish(repair);
    assertThat(unpick.get(INSURED, "a")).isEqualTo(105);
  }
}
