package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A repair changes no more outside effects than its approval allows. */
final class OutsideLimitTest {
  private static final int ORDERS = 10;

  record Order(String id) {}

  private final Table product = Table.of("shop", "product");
  private final Field<Long> price = product.integer("price");
  private final Endpoint<Order> place = new Endpoint<>("shop", "place", Order.class, "id");
  private final EffectKind<Mail> quote =
      EffectKind.through("smtp", "quote", Mail.class)
          .reversedBy(sent -> new Mail("Withdrawn", sent.body()));
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .tables(product)
              .effect(quote)
              .handler(Handler.of(place, 1, this::place))
              .build());

  private void place(Context context, Order in) {
    long cost = context.lookUp(product, "tea").get(price);
    context.effect("mail", quote, in.id() + "@example.com", new Mail("Quote", "Total " + cost));
  }

  @BeforeEach
  void quoteABadPrice() {
    unpick.as("ann").insert(product, "tea", Map.of("price", 400));
    unpick.as("pricer").set(price, "tea", 1L);
    IntStream.range(0, ORDERS).forEach(id -> unpick.as("ann").call(place, new Order("o" + id)));
  }

  @Test
  void aPlanThatFitsItsLimitExactlyIsApplied() {
    unpick.finish(approve(unpick.plan("pricer"), ORDERS));

    assertThat(withdrawals()).isEqualTo(ORDERS);
  }

  @Test
  void aPlanThatHasOutgrownTheLimitIsNotApproved() {
    RepairView plan = unpick.plan("pricer");

    assertThatThrownBy(() -> approve(plan, ORDERS - 1)).hasMessageContaining("past the limit");
    assertThat(unpick.show(plan).state()).isEqualTo(RepairView.State.PLANNED);
  }

  @Test
  void aRepairThatOutgrowsItsLimitWaitsForANewApproval_alsoUnderNewLeaders() {
    Network.Hold silence = unpick.cluster().network().hold((_, _) -> true);
    RepairView repair = approve(unpick.startRevoking("pricer"), ORDERS - 1);
    silence.release();

    unpick.await(repair, RepairView.State.NEEDS_APPROVAL);
    unpick.cluster().groups().forEach(Group::restart);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.NEEDS_APPROVAL);
    assertThat(withdrawals()).isLessThan(ORDERS);

    unpick.apply(repair);

    assertThat(withdrawals()).isEqualTo(ORDERS);
  }

  @Test
  void aRepairThatIsOverItsLimitHoldsUpNoOther() {
    unpick.as("ann").insert(product, "coffee", Map.of("price", 500));
    unpick.as("other").set(price, "coffee", 2L);
    RepairView repair = outgrow();

    RepairView later = unpick.revoke("other");

    assertThat(later.settled()).isTrue();
    assertThat(unpick.get(price, "coffee")).isEqualTo(500);
    assertThat(unpick.get(price, "tea")).isEqualTo(400);
    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.NEEDS_APPROVAL);
    assertThat(withdrawals()).isZero();

    assertThat(unpick.apply(repair).settled()).isTrue();
    assertThat(withdrawals()).isEqualTo(ORDERS);
  }

  private RepairView outgrow() {
    Network.Hold silence = unpick.cluster().network().hold((_, _) -> true);
    RepairView repair = approve(unpick.startRevoking("pricer"), ORDERS - 1);
    silence.release();
    return unpick.await(repair, RepairView.State.NEEDS_APPROVAL);
  }

  private RepairView approve(RepairView repair, long limit) {
    return unpick.order(new Control.Apply(unpick.author(), repair.id(), limit));
  }

  private long withdrawals() {
    return unpick.receivers().sent(quote).stream()
        .filter(mail -> mail.subject().equals("Withdrawn"))
        .count();
  }
}
