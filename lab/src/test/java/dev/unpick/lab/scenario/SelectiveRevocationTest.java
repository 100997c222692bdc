package dev.unpick.lab.scenario;

import static dev.unpick.lab.scenario.Shop.PRICE;
import static dev.unpick.lab.scenario.Shop.STOCK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.knownbugs.KnownBug;
import dev.unpick.lab.scenario.Shop.Amount;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Query;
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
    long time = ((Query.Time) cluster.call(shop, new Query.ShowTime())).micros();

    RepairView plan = unpick.order(order.notBefore(time));
    assertThat(unpick.order(order.notBefore(time + 1)).id()).isEqualTo(plan.id());
    unpick.discard(plan);
    var again = new Control.Revoke(unpick.author(), List.of(revocation), true).notBefore(time);
    unpick.finish(unpick.order(again));

    assertThat(unpick.get(PRICE, "tea")).isEqualTo(10);
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(95);
  }

  @Test
  void norIfAPlainOrderHadBlockedItsAgentFirst() {
    Group shop = cluster.partitionOf("shop", "tea");
    shop.skew(Duration.ofMinutes(1));
    a.call(Shop.REPRICE, new Amount("tea", 1000));
    a.call(Shop.TAKE, new Amount("tea", 5));
    var all = new Ruling.Revoke("A", 0, Long.MAX_VALUE);
    long time = cluster.timeline().now() + TimeUnit.MINUTES.toMicros(1);
    unpick.discard(
        unpick.order(new Control.Revoke(unpick.author(), List.of(all), false).notBefore(time)));

    var narrowed = all.narrowedTo(new Selector("shop", "reprice", null));
    unpick.finish(
        unpick.order(new Control.Revoke(unpick.author(), List.of(narrowed), true).notBefore(time)));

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
  @ValueSource(strings = {"keep", "undo"})
  void whatASlowClockMayHaveDatedBeforeTheOrderIsAskedAbout(String choice) {
    Group shop = cluster.partitionOf("shop", "tea");
    a.call(Shop.TAKE, new Amount("tea", 5));
    unpick.advance(Duration.ofMinutes(5));
    shop.skew(Duration.ofMinutes(-2));
    a.call(Shop.TAKE, new Amount("tea", 1));
    cluster.timeline().runFor(Duration.ofSeconds(1));
    Network.Hold silence = cluster.network().hold((_, _) -> true);
    var narrowed =
        new Ruling.Revoke("A", 0, Long.MAX_VALUE).narrowedTo(new Selector("office", null, null));
    var order = new Control.Revoke(unpick.author(), List.of(narrowed), true);
    RepairView repair = unpick.order(order.between(shop.wallClock() - 5_000_000, null));
    ActionId slip = a.call(Shop.TAKE, new Amount("tea", 30)).action();
    silence.release();
    unpick.finish(repair);

    assertThat(unpick.decisions()).extracting(Decision::action).containsExactly(slip);
    Decision asked = unpick.decisions().getFirst();
    unpick.decide(choice.equals("keep") ? asked.keep() : asked.undo());

    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(choice.equals("keep") ? 64 : 94);
  }

  /** Nodes give an order no second date for so small a difference. */
  @Test
  void aSlipUnderAClockThatIsHalfASecondSlowDoesNotStandUnasked() {
    unpick.advance(Duration.ofMinutes(5));
    cluster.partitionOf("shop", "tea").skew(Duration.ofMillis(-500));
    unpick.settleAfterEachWrite(false);
    Network.Hold silence = cluster.network().hold((_, _) -> true);
    var narrowed =
        new Ruling.Revoke("A", 0, Long.MAX_VALUE).narrowedTo(new Selector("office", null, null));
    RepairView repair = unpick.order(new Control.Revoke(unpick.author(), List.of(narrowed), true));
    a.call(Shop.TAKE, new Amount("tea", 30));
    silence.release();

    unpick.finish(repair);

    KnownBug.stillBreaks(
        () ->
            assertThat(
                    Long.valueOf(100).equals(unpick.get(STOCK, "tea"))
                        || !unpick.decisions().isEmpty())
                .isTrue());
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
