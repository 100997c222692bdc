package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A sale is held only at what its customer could be charged, so a keep charges nothing new. */
final class WithheldResultsTest {
  private static final List<String> AGENTS = List.of("temp", "refused", "bot", "clerk", "greedy");
  private static final long REFUSED_PRICE = 5000;

  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  /** The account's cap serves as a fee. */
  private static void charge(Context context, Depot.Charge in) {
    Row account = context.row(Depot.ACCOUNTS, in.key());
    long fee = account.get(Depot.CAP);
    account.set(Depot.NOTE, String.valueOf(context.lookUp(Depot.ITEMS, "label").get(Depot.PRICE)));
    if (fee == 0 || in.amount() == REFUSED_PRICE) {
      throw new Rejection("No price");
    }
    account.add(Depot.OWED, in.amount() + fee);
    context.effect("pay", Depot.CARD, in.key(), new Depot.Payment(in.key(), in.amount() + fee));
  }

  @BeforeEach
  void sellAndPutRight() {
    depot.deploy(Handler.of(Depot.CHARGE, 2, WithheldResultsTest::charge));
    unpick.as("owner").insert(Depot.ITEMS, "label", Map.of("price", 0));
    unpick.as("namer").set(Depot.PRICE, "label", 1L);
    depot.price("owner", 1);
    depot.price("temp", 3);
    depot.price("refused", REFUSED_PRICE);
    depot.price("bot", 900);
    depot.cap("owner", 10);
    depot.cap("clerk", 0);
    depot.cap("greedy", 20);
    depot.place();
    unpick.revoke("temp", "refused", "bot", "clerk", "greedy");
    depot.assertOwed(11);
  }

  @Test
  void aStopLeavesNoHoldAtTheValueThatItTakesBack() {
    RepairView waiting = depot.withhold(() -> depot.reinstatement("bot"));
    depot.approve(depot.reinstatement("clerk"));

    unpick.stop(waiting);

    assertThatItIsHeldAtWhatWasPaid();
  }

  @Test
  void norIfThatValueWasRevokedAgainBeforeTheStop() {
    RepairView waiting = depot.withhold(() -> depot.reinstatement("bot"));
    depot.approve(depot.reinstatement("refused"));
    depot.approve(depot.revocation("bot"));

    unpick.stop(waiting);

    assertThatItIsHeldAtWhatWasPaid();
  }

  @Test
  void aStopBringsNoSaleBackAtAPriceThatWasRevokedWhileItWasUndone() {
    depot.withhold(() -> depot.reinstatement("bot"));
    RepairView waiting = depot.withhold(() -> depot.revocation("till"));
    depot.approve(depot.revocation("bot"));
    depot.approve(depot.reinstatement("refused"));

    unpick.stop(waiting);

    assertThatItIsHeldAtWhatWasPaid();
  }

  @Test
  void aHeldSaleLosesAPriceThatIsThenRevoked() {
    depot.withhold(() -> depot.reinstatement("temp"));
    depot.approve(depot.reinstatement("refused"));

    depot.approve(depot.revocation("temp"));

    assertThatItIsHeldAtWhatWasPaid();
  }

  @Test
  void norIsItHeldAtWhatATakeBackIsNotAllowedToCharge() {
    RepairView waiting = depot.withhold(() -> depot.reinstatement("bot"));
    depot.approve(depot.reinstatement("greedy"));
    unpick.stop(waiting);
    assertThat(depot.owed()).isEqualTo(21);

    depot.approve(depot.reinstatement("refused"));

    assertThatItIsHeldAtWhatWasPaid();
  }

  @Test
  void aPlanHoldsAtWhatHasBeenApprovedSinceItWasDrafted() {
    RepairView waiting = depot.withhold(() -> depot.reinstatement("temp"));
    RepairView plan = depot.reinstatement("refused");
    unpick.await(plan, RepairView.State.PLANNED);

    depot.approve(waiting);
    depot.approve(plan);

    // The plan has kept the charge of 13 back, and then the decision that it has opened does.
    assertThatItIsHeldAt(13, 11);
  }

  @Test
  void aPaymentThatHasPassedAWithheldChangeToOtherResultsCounts() {
    unpick.as("owner").insert(Depot.ACCOUNTS, "bob", Map.of("cap", 1));
    unpick.as("namer").call(Depot.CHARGE, new Depot.Charge("bob", 1, "", List.of()));
    assertThat(depot.withhold(() -> depot.revocation("namer")).state())
        .isEqualTo(RepairView.State.NEEDS_APPROVAL);
    depot.approve(depot.reinstatement("temp"));
    assertThat(paid()).isEqualTo(13);

    depot.approve(depot.reinstatement("refused"));

    assertThat(depot.owed()).isEqualTo(13);
  }

  /** K414. The outbox drops the change that was taken back, and sends the one before it. */
  @Test
  void soDoesOneThatAWithheldChangeHadReplacedForAWhile() {
    RepairView first = depot.withhold(() -> depot.reinstatement("greedy"));
    depot.withhold(() -> depot.reinstatement("temp"));
    depot.approve(depot.revocation("temp"));
    depot.approve(first);
    assertThat(paid()).isEqualTo(21);

    depot.approve(depot.reinstatement("refused"));

    assertThatItIsHeldAt(21);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underRandomOrdersItIsHeldOnlyAtWhatHasBeenPaid(int seed) {
    var dice = new Random(seed);
    var revoked = new HashSet<>(AGENTS);
    for (int step = 0; step < 10; step++) {
      List<RepairView> waiting =
          unpick.repairs().stream()
              .filter(it -> it.state() == RepairView.State.NEEDS_APPROVAL)
              .toList();
      RepairView one = waiting.isEmpty() ? null : waiting.get(dice.nextInt(waiting.size()));
      String agent = AGENTS.get(dice.nextInt(AGENTS.size()));
      Supplier<RepairView> order =
          () -> revoked.add(agent) ? depot.revocation(agent) : reinstatement(agent, revoked);
      switch (dice.nextInt(one == null ? 3 : 6)) {
        case 0 -> depot.approve(order.get());
        case 1, 2 -> withhold(order);
        case 3 -> depot.approve(one);
        default -> stop(one, revoked);
      }
      unpick.release();
      if (unpick.revised().values().stream().anyMatch(it -> it.standing().isHeld())) {
        assertThat(depot.owed()).as("held, after step %d", step).isEqualTo(paid());
      }
    }
  }

  private void withhold(Supplier<RepairView> order) {
    unpick.cluster().partitions().forEach(partition -> partition.holdRepair(true));
    int known = unpick.repairs().size();
    RepairView plan = order.get();
    if (plan.id() > known) {
      unpick.order(new Control.Apply(unpick.author(), plan.id(), 0L));
    }
    unpick.cluster().partitions().forEach(partition -> partition.holdRepair(false));
    unpick.advance(Duration.ofSeconds(1));
  }

  static IntStream seeds() {
    return IntStream.range(0, 40);
  }

  private RepairView reinstatement(String agent, Set<String> revoked) {
    revoked.remove(agent);
    return depot.reinstatement(agent);
  }

  /** Only an operator's own repair can be stopped. Its agent's next order is a revocation. */
  private void stop(RepairView repair, Set<String> revoked) {
    if (repair.rulings().getFirst() instanceof Ruling.OnPrincipal ruling) {
      unpick.stop(repair);
      revoked.remove(ruling.principal());
    }
  }

  private long paid() {
    return unpick.receivers().sent(Depot.CARD).stream()
        .filter(it -> it.key().equals("ann"))
        .mapToLong(Depot.Payment::amount)
        .sum();
  }

  private void assertThatItIsHeldAtWhatWasPaid() {
    assertThatItIsHeldAt(11);
  }

  private void assertThatItIsHeldAt(long paid) {
    assertThatItIsHeldAt(paid, paid);
  }

  private void assertThatItIsHeldAt(long owed, long paidSoFar) {
    assertThat(depot.asked()).containsExactly("now-rejected");
    assertThat(depot.owed()).isEqualTo(owed);
    assertThat(paid()).isEqualTo(paidSoFar);

    depot.decide("keep");
    unpick.repairs().stream()
        .filter(it -> it.state() == RepairView.State.NEEDS_APPROVAL)
        .forEach(depot::approve);

    depot.assertOwed(owed);
  }
}
