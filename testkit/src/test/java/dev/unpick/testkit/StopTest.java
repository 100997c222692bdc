package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whenever an approved repair is stopped, values end as they were, and nothing more goes out. */
final class StopTest {
  private static final int ORDERS = 10;

  record Order(String id) {}

  record Charge(String customer, long amount) {}

  private final Table product = Table.of("shop", "product");
  private final Field<Long> price = product.integer("price");
  private final Table account = Table.of("books", "account");
  private final Field<Long> owed = account.counter("owed");
  private final Endpoint<Order> place = new Endpoint<>("shop", "place", Order.class, "id");
  private final Endpoint<Charge> charge =
      new Endpoint<>("books", "charge", Charge.class, "customer");
  private final EffectKind<Mail> bill =
      EffectKind.through("smtp", "bill", Mail.class)
          .reversedBy(sent -> new Mail("Withdrawn", sent.body()));
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop").tables(product).handler(Handler.of(place, 1, this::place)).build(),
          Service.named("books")
              .tables(account)
              .effect(bill)
              .handler(Handler.of(charge, 1, this::charge))
              .build());
  private final MemoryCluster cluster = unpick.cluster();

  private void place(Context context, Order in) {
    context.call("charge", charge, new Charge("ann", context.row(product, "tea").get(price)));
  }

  private void charge(Context context, Charge in) {
    context.row(account, in.customer()).add(owed, in.amount());
    context.effect("bill", bill, "ann@example.com", new Mail("Bill", "Total " + in.amount()));
  }

  @BeforeEach
  void sellAtTheAgentsPrice() {
    unpick.as("ann").insert(product, "tea", Map.of("price", 400));
    unpick.as("ann").insert(account, "ann", Map.of());
    unpick.as("pricer").set(price, "tea", 300L);
    IntStream.range(0, ORDERS).forEach(_ -> unpick.as("ann").call(place, new Order("tea")));
  }

  @Test
  void oneThatWaitsForAPartitionThatIsDownIsDroppedAtOnce() {
    Group books = cluster.partitionOf("books", "ann");
    books.stop(0);
    RepairView repair = unpick.startRevoking("pricer");
    cluster.timeline().runFor(Duration.ofSeconds(1));

    assertThat(stop(repair).state()).isEqualTo(RepairView.State.DISCARDED);

    books.start();
    assertAllIsAsItWas();
  }

  @Test
  void oneThatIsHalfPublishedIsTakenBack_alsoUnderNewLeaders() {
    RepairView plan = unpick.plan("pricer");
    cluster.partitionOf("books", "ann").holdRepair(true);
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    cluster.timeline().runFor(Duration.ofSeconds(1));
    assertThat(List.of(unpick.get(price, "tea"), unpick.get(owed, "ann")))
        .containsExactly(400L, 3000L);

    assertThat(stop(plan).state()).isEqualTo(RepairView.State.STOPPING);
    cluster.groups().forEach(Group::restart);
    cluster.timeline().runFor(Duration.ofMillis(100));
    cluster.partitionOf("books", "ann").holdRepair(false);

    unpick.await(plan, RepairView.State.STOPPED);
    assertAllIsAsItWas();
    assertThat(unpick.show(plan).settled()).isTrue();
  }

  @Test
  void oneThatIsOverItsLimitIsTakenBack_andCanBeOrderedAgain() {
    RepairView repair = outgrow(revocation(0, Long.MAX_VALUE));
    assertThat(unpick.get(owed, "ann")).isEqualTo(4000);

    unpick.stop(repair);

    assertAllIsAsItWas();
    assertThatThrownBy(() -> unpick.apply(repair)).hasMessageContaining("was stopped");
    assertThat(unpick.revoke("pricer").id()).isGreaterThan(repair.id());
    assertThat(unpick.get(owed, "ann")).isEqualTo(4000);
  }

  @Test
  void anotherRepairsRevocationOfTheSameAgentStands() {
    RepairView repair = outgrow(revocation(0, Long.MAX_VALUE));
    unpick.finish(unpick.order(revocation(1, Long.MAX_VALUE)));

    unpick.stop(repair);

    assertThat(unpick.get(owed, "ann")).isEqualTo(4000);
  }

  @Test
  void aStoppedReinstatementLeavesTheAgentRevoked() {
    unpick.revoke("pricer");
    int mails = unpick.receivers().sent(bill).size();

    unpick.stop(outgrow(new Control.Reinstate(unpick.author(), "pricer", true)));

    assertThat(unpick.get(owed, "ann")).isEqualTo(4000);
    assertThat(unpick.receivers().sent(bill)).hasSize(mails);
    assertBlocked();
  }

  @Test
  void aStoppedDecisionGivesWayToTheOneThatItOverruled() {
    var order = unpick.as("ann").call(place, new Order("tea")).action();
    unpick.decide(new Ruling.Verdict(order, Ruling.Choice.UNDO, "", 0));
    var keep = new Ruling.Verdict(order, Ruling.Choice.KEEP, "", 0);
    int mails = unpick.receivers().sent(bill).size();

    unpick.stop(outgrow(new Control.Decide(unpick.author(), null, List.of(keep))));

    assertThat(unpick.get(owed, "ann")).isEqualTo(3000);
    assertThat(unpick.receivers().sent(bill)).hasSize(mails);
  }

  @Test
  void oneThatIsDoneCannotBeStopped() {
    RepairView repair = unpick.revoke("pricer");

    assertThatThrownBy(() -> stop(repair)).hasMessageContaining("is done");
  }

  private Control revocation(long since, long until) {
    var range = new Ruling.Revoke("pricer", since, until);
    return new Control.Revoke(unpick.author(), List.of(range), true);
  }

  /** Returns once its values are published, with a limit of no outside effects. */
  private RepairView outgrow(Control order) {
    Network.Hold silence = cluster.network().hold((_, _) -> true);
    RepairView repair =
        unpick.order(new Control.Apply(unpick.author(), unpick.order(order).id(), 0L));
    silence.release();
    unpick.await(repair, RepairView.State.NEEDS_APPROVAL);
    unpick.settle();
    return repair;
  }

  private RepairView stop(RepairView repair) {
    return unpick.order(new Control.Stop(unpick.author(), repair.id()));
  }

  private void assertAllIsAsItWas() {
    unpick.settle();
    assertThat(unpick.get(price, "tea")).isEqualTo(300);
    assertThat(unpick.get(owed, "ann")).isEqualTo(3000);
    assertThat(unpick.receivers().sent(bill)).hasSize(ORDERS);
    assertBlocked();
  }

  private void assertBlocked() {
    assertThatThrownBy(() -> unpick.as("pricer").set(price, "tea", 1L))
        .hasMessageContaining("is revoked");
  }
}
