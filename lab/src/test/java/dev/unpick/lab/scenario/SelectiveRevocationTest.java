package dev.unpick.lab.scenario;

import static dev.unpick.lab.scenario.Shop.PRICE;
import static dev.unpick.lab.scenario.Shop.STOCK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.lab.scenario.Shop.Amount;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Selector;
import dev.unpick.testkit.Decision;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.Network;
import dev.unpick.testkit.RefusedException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The agent was wrong in only some of its work, and goes back to work once it is mended. */
class SelectiveRevocationTest extends Scenario {
  private RepairView revokeOnly(Selector only) {
    var revocation = new Ruling.Revoke("A", 0, Long.MAX_VALUE).narrowedTo(only);
    return unpick.finish(
        unpick.order(new Control.Revoke(unpick.author(), List.of(revocation), true)));
  }

  @Test
  void onlyTheNamedHandlerAndKeysAreUndone() {
    h.insert(Shop.PRODUCTS, "jam", Map.of("price", 3));
    a.call(Shop.REPRICE, new Amount("tea", 1000));
    a.call(Shop.REPRICE, new Amount("jam", 4));
    a.call(Shop.TAKE, new Amount("tea", 5));
    a.call(Office.ORDER, order("ann"));

    revokeOnly(new Selector("shop", "reprice", "te"));

    assertThat(unpick.get(PRICE, "tea")).isEqualTo(10);
    assertThat(unpick.get(PRICE, "jam")).isEqualTo(4);
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(95);
    assertThat(unpick.get(Office.BALANCE, "ann")).isEqualTo(10);
  }

  @Test
  void workFromBeforeTheOrderIsNoSlip_alsoIfItsPartitionsClockIsAhead() {
    Group shop = cluster.partitionOf("shop", "tea");
    shop.skew(Duration.ofMinutes(1));
    a.call(Shop.REPRICE, new Amount("tea", 1000));
    a.call(Shop.TAKE, new Amount("tea", 5));
    var revocation =
        new Ruling.Revoke("A", 0, Long.MAX_VALUE).narrowedTo(new Selector("shop", "reprice", null));
    var order = new Control.Revoke(unpick.author(), List.of(revocation), false);
    RepairView plan = unpick.order(order);
    assertThat(unpick.order(order).id()).isEqualTo(plan.id());
    unpick.discard(plan);
    var again = new Control.Revoke(unpick.author(), List.of(revocation), true);
    unpick.finish(unpick.order(again));

    assertThat(unpick.get(PRICE, "tea")).isEqualTo(10);
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(95);
  }

  /** Work under a clock that nobody has heard, an order, and then an outage. */
  private void revokeAfterAJump(Duration outage, Duration leadOnceBack) {
    Group shop = cluster.partitionOf("shop", "tea");
    Network.Hold silence = cluster.network().hold((_, _) -> true);
    shop.skew(Duration.ofMinutes(1));
    a.call(Shop.TAKE, new Amount("tea", 5));
    shop.stop(0);
    RepairView repair = unpick.order(ofTheOffice());
    cluster.timeline().runFor(outage);
    cluster.coordinator().restart();
    shop.skew(leadOnceBack);
    shop.start();
    silence.drop();
    unpick.finish(repair);
  }

  @ParameterizedTest
  @CsvSource({"PT0S, PT1M", "PT2M, PT1M", "PT10S, PT0S"})
  void norIfItsClockHadJumpedAheadUnheard(Duration outage, Duration leadOnceBack) {
    revokeAfterAJump(outage, leadOnceBack);

    assertThat(unpick.get(STOCK, "tea")).isEqualTo(95);
    assertThat(unpick.decisions()).hasSize(1);

    cluster.partitionOf("shop", "tea").skew(Duration.ZERO);
    unpick.advance(Duration.ofMinutes(5));
    revokeOnly(new Selector("shop", "reprice", null));
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(95);
  }

  @Test
  void norIfThatClockWasPutRightAgainUnheard() {
    revokeAfterAJump(Duration.ofMinutes(2), Duration.ZERO);

    assertThat(unpick.get(STOCK, "tea")).isEqualTo(95);
    assertThat(unpick.decisions()).hasSize(1);
  }

  @Test
  void norIfAPlainOrderHadBlockedItsAgentFirst() {
    Group shop = cluster.partitionOf("shop", "tea");
    shop.skew(Duration.ofMinutes(1));
    a.call(Shop.REPRICE, new Amount("tea", 1000));
    a.call(Shop.TAKE, new Amount("tea", 5));
    var all = new Ruling.Revoke("A", 0, Long.MAX_VALUE);

    unpick.discard(unpick.order(new Control.Revoke(unpick.author(), List.of(all), false)));

    var narrowed = all.narrowedTo(new Selector("shop", "reprice", null));
    unpick.finish(unpick.order(new Control.Revoke(unpick.author(), List.of(narrowed), true)));

    assertThat(unpick.get(PRICE, "tea")).isEqualTo(10);
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(95);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIfAWrongClockHasDatedItTomorrow(boolean blockedFirst) {
    Group shop = cluster.partitionOf("shop", "tea");
    shop.skew(Duration.ofHours(25));
    a.call(Shop.REPRICE, new Amount("tea", 1000));
    a.call(Shop.TAKE, new Amount("tea", 5));
    shop.skew(Duration.ZERO);
    cluster.timeline().runFor(Duration.ofSeconds(1));
    var all = new Ruling.Revoke("A", 0, Long.MAX_VALUE);
    if (blockedFirst) {
      unpick.discard(unpick.order(new Control.Revoke(unpick.author(), List.of(all), false)));
    }

    revokeOnly(new Selector("shop", "reprice", null));

    assertThat(unpick.get(PRICE, "tea")).isEqualTo(10);
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(95);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theMailOfASlipIsCorrectedOnce(boolean wasDown) {
    unpick.advance(Duration.ofMinutes(5));
    office("ann").skew(Duration.ofMinutes(-2));
    // A leader whose clock has jumped sends nothing until the coordinator has answered it.
    cluster.timeline().runFor(Duration.ofSeconds(2));
    if (wasDown) {
      office("ann").stop(0);
    }
    Network.Hold silence =
        cluster
            .network()
            .hold((from, to) -> from == Catalog.COORDINATOR || to == Catalog.COORDINATOR);
    var lastHour = new Ruling.Revoke("A", 0, cluster.timeline().now() - TimeUnit.HOURS.toMicros(1));
    RepairView repair = unpick.order(new Control.Revoke(unpick.author(), List.of(lastHour), true));
    office("ann").start();
    a.call(Office.ORDER, order("ann", Office.MAIL));
    assertThat(inbox("ann")).hasSize(wasDown ? 0 : 1); // Nor does a new leader.
    silence.release();
    unpick.finish(repair);

    assertThat(unpick.decisions()).hasSize(wasDown ? 1 : 0);
    unpick.decisions().forEach(asked -> unpick.decide(asked.undo()));
    waitMinutes(20);

    assertThat(unpick.get(Office.BALANCE, "ann")).isZero();
    assertThat(inbox("ann")).containsExactly("Pay 10", "Not Pay 10: ignore it");
  }

  private Control.Revoke ofTheOffice() {
    var narrowed =
        new Ruling.Revoke("A", 0, Long.MAX_VALUE).narrowedTo(new Selector("office", null, null));
    return new Control.Revoke(unpick.author(), List.of(narrowed), true);
  }

  @ParameterizedTest
  @CsvSource({"keep, PT0.9S, false", "undo, PT2M, true", "undo, PT3H, false", "keep, PT3H, true"})
  void whatAPartitionThatWasDownDatesBeforeTheOrderIsAskedAbout(
      String choice, Duration behind, boolean newCoordinator) {
    Group shop = cluster.partitionOf("shop", "tea");
    a.call(Shop.TAKE, new Amount("tea", 6));
    unpick.advance(Duration.ofHours(5));
    shop.stop(0);
    if (newCoordinator) {
      cluster.coordinator().restart();
    }
    Network.Hold silence = cluster.network().hold((_, _) -> true);
    RepairView repair = unpick.order(ofTheOffice());
    shop.skew(behind.negated());
    shop.start();
    ActionId slip = a.call(Shop.TAKE, new Amount("tea", 30)).action();
    silence.release();
    unpick.finish(repair);

    assertThat(unpick.decisions()).extracting(Decision::action).containsExactly(slip);
    Decision asked = unpick.decisions().getFirst();
    unpick.decide(choice.equals("keep") ? asked.keep() : asked.undo());
    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(choice.equals("keep") ? 64 : 94);
  }

  @ParameterizedTest
  @CsvSource({"PT0.5S, 0", "PT3H, 0", "PT0.5S, 1", "PT0.5S, 2"})
  void aPartitionsOwnAnswerTellsASlipFromEarlierWork(Duration behind, int plainOrders) {
    unpick.advance(Duration.ofHours(5));
    cluster.partitionOf("shop", "tea").skew(behind.negated());
    unpick.settleAfterEachWrite(false);
    Network.Hold silence = cluster.network().hold((_, _) -> true);
    a.call(Shop.TAKE, new Amount("tea", 6));
    var all = List.of(new Ruling.Revoke("A", 0, Long.MAX_VALUE));
    for (int i = 0; i < plainOrders; i++) {
      RepairView plan = unpick.order(new Control.Revoke(unpick.author(), all, false));
      a.call(Shop.TAKE, new Amount("tea", 10));
      unpick.order(new Control.Discard(unpick.author(), plan.id()));
    }
    RepairView repair = unpick.order(ofTheOffice());
    a.call(Shop.TAKE, new Amount("tea", 30));
    silence.release();
    unpick.finish(repair);

    assertThat(unpick.get(STOCK, "tea")).isEqualTo(94);
    assertThat(unpick.decisions()).isEmpty();
  }

  @Test
  void aMistypedNameIsRefusedAndBlocksNobody() {
    assertThatThrownBy(() -> revokeOnly(new Selector("shop", "reprise", null)))
        .hasMessageContaining("no handler reprise")
        .hasMessageContaining("reprice");
    assertThatThrownBy(() -> revokeOnly(new Selector("shops", null, null)))
        .hasMessageContaining("no service shops");
    assertThatThrownBy(() -> revokeOnly(new Selector(null, null, "17/3")))
        .hasMessageContaining("partition key");
    a.set(PRICE, "tea", 11L);
  }

  @Test
  void anUnblockedAgentsOldWorkStaysUndoneAndItsNewWorkSurvivesLaterRepairs() {
    a.call(Shop.TAKE, new Amount("tea", 30));
    unpick.revoke("A");
    assertThatThrownBy(() -> a.set(PRICE, "tea", 1L)).isInstanceOf(RefusedException.class);

    unpick.unblock("A");
    b.set(PRICE, "tea", 99L);
    a.call(Office.ORDER, order("ann"));
    unpick.revoke("B");

    assertThat(unpick.get(STOCK, "tea")).isEqualTo(100);
    assertThat(unpick.get(Office.BALANCE, "ann")).isEqualTo(10);
  }

  @Test
  void anUnblockedAgentCanBeRevokedAgainAndReinstated() {
    for (int round = 1; round <= 2; round++) {
      a.call(Shop.TAKE, new Amount("tea", 10));
      unpick.revoke("A");
      unpick.unblock("A");
      assertThat(unpick.get(STOCK, "tea")).isEqualTo(100);
      unpick.reinstate("A");
      assertThat(unpick.get(STOCK, "tea")).isEqualTo(100 - 10 * round);
    }
  }

  @Test
  void anOpenPlanToRevokeItComesFirst() {
    RepairView plan = unpick.plan("A");
    assertThatThrownBy(() -> unpick.unblock("A")).hasMessageContaining("Apply or discard");
    unpick.discard(plan);
    unpick.unblock("A");
    a.set(PRICE, "tea", 11L);
  }
}
