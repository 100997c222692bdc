package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Conditions;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A call has run as it was sent, though its parent is undone, and a repair is half published. */
final class RestoredCallTest {
  record Order(String key) {}

  private final Field<Long> each = Table.of("tariff", "rate").integer("each");
  private final Field<Long> owed = Table.of("bill", "account").counter("owed");
  private final Endpoint<Order> order = new Endpoint<>("shop", "order", Order.class, "key");
  private final Endpoint<Order> charge = new Endpoint<>("bill", "charge", Order.class, "key");
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(Service.named("tariff").tables(each.table()).build(), 1)
              .add(
                  Service.named("shop")
                      .handler(
                          Handler.of(order, 1, (context, in) -> context.call("it", charge, in)))
                      .build(),
                  1)
              .add(
                  Service.named("bill")
                      .tables(owed.table())
                      .handler(
                          Handler.of(
                              charge,
                              1,
                              (context, in) ->
                                  context
                                      .row(owed.table(), in.key())
                                      .upsert()
                                      .add(owed, context.lookUp(each.table(), "tea").get(each))))
                      .build(),
                  1),
          Settings.defaults("test"));
  private final Group tariff = unpick.cluster().partitionOf("tariff", "tea");
  private final Group shop = unpick.cluster().partitionOf("shop", "ann");
  private final Group bill = unpick.cluster().partitionOf("bill", "ann");

  @BeforeEach
  void setPrice() {
    unpick.as("ann").insert(each.table(), "tea", Map.of("each", 3));
    unpick.settleAfterEachWrite(false);
  }

  @Test
  void thatIsRightIfTheCallWaitedUntilThatRepairHadRestoredIt() {
    unpick
        .cluster()
        .setConditions(
            new Conditions() {
              @Override
              public long[] messageDelays(int from, int to) {
                return from == bill.number() && to == tariff.number()
                    ? new long[0]
                    : Conditions.CALM.messageDelays(from, to);
              }
            });
    unpick.as("bot").call(order, new Order("ann"));
    finish(unpick.startRevoking("bot"));
    Group.Point undone = shop.point();
    RepairView back = startReinstating();
    List<RepairView> repairs = unpick.repairs();
    finish(back);
    unpick.cluster().setConditions(Conditions.CALM);
    unpick.settle();
    assertThat(unpick.get(owed, "ann")).isEqualTo(3);

    shop.goBackTo(undone);

    Report report = checkBeside(back, repairs);
    assertThat(report.examples()).isEmpty();
    assertThat(report.exempt()).containsEntry(Oracle.Exemption.UNDER_REPAIR, 1L);
  }

  @Test
  void andWrongIfItRanBeforeThatRepair() {
    unpick.as("bot").call(order, new Order("ann"));
    unpick.settle();
    Group.Point charged = bill.point();
    unpick.revoke("bot");
    Group.Point undone = shop.point();
    RepairView back = startReinstating();
    List<RepairView> repairs = unpick.repairs();

    shop.goBackTo(undone);
    bill.goBackTo(charged);

    assertThat(checkBeside(back, repairs).isClean()).isFalse();
  }

  private RepairView startReinstating() {
    return unpick.order(new Control.Reinstate(unpick.author(), "bot", true));
  }

  /** The cluster does not settle while a call waits. */
  private void finish(RepairView repair) {
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.DONE);
  }

  private Report checkBeside(RepairView publishing, List<RepairView> repairs) {
    var stores = unpick.cluster().partitions().stream().map(Group::store).toList();
    return Oracle.of(unpick.cluster().catalog(), stores, repairs)
        .withCallsInFlight()
        .beside(Set.of(publishing.id()))
        .check();
  }
}
