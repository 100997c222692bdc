package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A second loss raises a question again that the first had raised. */
final class RepeatedQuestionTest {
  record Charge(String key, long amount) {}

  private final Field<Long> owed = Table.of("bill", "account").counter("owed");
  private final Endpoint<Charge> charge = new Endpoint<>("bill", "charge", Charge.class, "key");
  private final Service bill =
      Service.named("bill")
          .tables(owed.table())
          .handler(
              Handler.of(
                  charge,
                  1,
                  (it, in) -> it.row(owed.table(), in.key).upsert().add(owed, in.amount)))
          .build();
  private final Endpoint<Charge> order = new Endpoint<>("shop", "order", Charge.class, "key");
  private final Service shop =
      Service.named("shop")
          .handler(Handler.of(order, 1, (it, in) -> it.call("it", charge, in)))
          .build();
  private final TestCluster unpick =
      TestCluster.of(new Catalog().add(shop, 1).add(bill, 1), Settings.defaults("test"));
  private final Group bills = unpick.cluster().group(2);

  @Test
  void itsAnswerStillHolds() {
    unpick.as("ann").call(order, new Charge("ann", 1));
    Group.Point point = bills.point();
    unpick.as("ann").call(order, new Charge("ann", 2));
    amendTheLastBill(5);
    resumeFrom(point);
    assertThat(unpick.decisions()).hasSize(1);
    amendTheLastBill(7);
    point = bills.point();
    unpick.as("ann").call(order, new Charge("ann", 10));

    resumeFrom(point);

    assertThat(unpick.get(owed, "ann")).isEqualTo(18);
    assertThat(unpick.decisions()).isEmpty();
    var stores = unpick.cluster().partitions().stream().map(Group::store).toList();
    assertThat(
            Oracle.of(unpick.cluster().catalog(), stores, unpick.repairs())
                .check()
                .missingDecisions())
        .isZero();
  }

  private void amendTheLastBill(long amount) {
    Position last = new Archive(bills.store()).actions(0, 100).getLast().position();
    var action = new ActionId(bills.number(), last);
    unpick.decide(Ruling.Verdict.amend(action, "{\"amount\":" + amount + "}"));
  }

  private void resumeFrom(Group.Point point) {
    bills.resumeFrom(point);
    bills.start();
    unpick.advance(Duration.ofSeconds(5));
  }
}
