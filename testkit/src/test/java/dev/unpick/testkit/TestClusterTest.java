package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Doubt;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The kit as a service's author uses it. */
final class TestClusterTest {
  record Order(String id, String product) {}

  private final Table product = Table.of("shop", "product");
  private final Field<Long> price = product.integer("price");
  private final Table order = Table.of("shop", "order");
  private final Field<Long> total = order.integer("total");
  private final Field<Long> refund = order.integer("refund");
  private final Endpoint<Order> place = new Endpoint<>("shop", "place", Order.class, "id");
  private final EffectKind<Mail> confirmation =
      EffectKind.through("smtp", "confirmation", Mail.class)
          .correctedBy(changes -> new Mail("Correction", changes.size() + " totals were wrong"));

  private void place(Context context, Order in) {
    long cost = context.lookUp(product, in.product()).get(price);
    context.row(order, in.id()).insert().set(total, cost);
    context.effect("mail", confirmation, "ann@example.com", new Mail("Order", "Total " + cost));
  }

  private Service shop(Handler<Order> handler) {
    return Service.named("shop")
        .tables(product, order)
        .effect(confirmation)
        .handler(handler)
        .build();
  }

  private TestCluster afterABadPrice() {
    var unpick = TestCluster.of(shop(Handler.of(place, 1, this::place)));
    unpick.as("ann").insert(product, "tea", Map.of("price", 400));
    unpick.as("pricer").set(price, "tea", 1L);
    unpick.as("ann").call(place, new Order("17", "tea"));
    return unpick;
  }

  @Test
  void aRevocationRepairsRowsAndCorrectsMail() {
    TestCluster unpick = afterABadPrice();

    unpick.revoke("pricer");

    assertThat(unpick.get(total, "17")).isEqualTo(400);
    assertThat(unpick.receivers().sent(confirmation))
        .extracting(Mail::subject)
        .containsExactly("Order", "Correction");
  }

  @Test
  void anEditThatCitesABadReadAwaitsADecision() {
    TestCluster unpick = afterABadPrice();
    Actor clerk = unpick.as("clerk");
    clerk.set(refund, "17", clerk.read(total, "17"));

    unpick.revoke("pricer");

    Decision decision = unpick.decisions().getFirst();
    assertThat(decision.doubt().cause()).isEqualTo(Doubt.Cause.CITED_READ_CHANGED);
    assertThat(unpick.get(refund, "17")).isEqualTo(1);

    unpick.decide(decision.undo());

    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.get(refund, "17")).isNull();
  }

  @Test
  void reinstatingBringsTheWorkBack() {
    TestCluster unpick = afterABadPrice();
    unpick.revoke("pricer");

    unpick.reinstate("pricer");

    assertThat(unpick.get(total, "17")).isEqualTo(1);
  }

  @Test
  void anActionWhoseCodeIsLostAwaitsADecision() {
    TestCluster unpick = afterABadPrice();
    unpick.cluster().loseCode(unpick.cluster().catalog());
    unpick.deploy(shop(Handler.of(place, 2, this::place)));

    unpick.revoke("pricer");

    assertThat(unpick.decisions())
        .extracting(decision -> decision.doubt().cause())
        .containsExactly(Doubt.Cause.HANDLER_MISSING);
  }

  @Test
  void itsRepairPaysForTheFollowUpOnceThatCodeIsBack() {
    TestCluster unpick = afterABadPrice();
    Catalog first = unpick.cluster().catalog();
    unpick.cluster().loseCode(first);
    unpick.deploy(shop(Handler.of(place, 2, this::place)));
    RepairView repair = unpick.revoke("pricer");

    unpick.cluster().deploy(first);
    unpick.cluster().groups().forEach(Group::restart);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(20));

    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.show(repair).followUps()).hasSize(1);
  }

  @Test
  void aHandlerThatIsNotDeterministicFailsTheTest() {
    var counter = new AtomicLong();
    Handler<Order> counting =
        Handler.of(
            place,
            1,
            (context, in) ->
                context.row(order, in.id()).insert().set(total, counter.incrementAndGet()));
    Actor ann = TestCluster.of(shop(counting)).as("ann");

    assertThatThrownBy(() -> ann.call(place, new Order("17", "tea")))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("shop.place version 1 is not deterministic")
        .hasMessageContaining("set(shop.order.total, 2)");
  }
}
