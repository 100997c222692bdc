package dev.unpick.lab.scenario;

import static dev.unpick.lab.scenario.Shop.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.scenario.Shop.Amount;
import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.api.RepairView;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.Decision;
import dev.unpick.testkit.Group;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The agent takes from a stock of 100, and a person adds the same again without citing a read. */
class HandFixTest extends Scenario {
  private ActionId add(Actor actor, long amount) {
    return actor.call(Shop.TAKE, new Amount("tea", -amount)).action();
  }

  private List<ActionId> asked() {
    return unpick.decisions().stream().map(Decision::action).toList();
  }

  @Test
  void theFixIsAskedAboutAndUndoingItLeavesTheRightStock() {
    add(a, -30);
    add(b, -5);
    ActionId fix = add(h, 30);

    unpick.revoke("A");

    assertThat(asked()).containsExactly(fix);
    Decision decision = unpick.decisions().getFirst();
    assertThat(decision.doubt().subject()).isEqualTo("shop.products.stock");
    assertThat(decision.doubt().detail()).contains("added 30");
    unpick.decide(decision.undo());
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(95);
    assertThat(asked()).isEmpty();
  }

  @Test
  void aDeliveryOfTheSameSizeCanBeKept() {
    add(a, -30);
    add(h, 30);
    unpick.revoke("A");

    unpick.decide(unpick.decisions().getFirst().keep());

    assertThat(unpick.get(STOCK, "tea")).isEqualTo(130);
    assertThat(asked()).isEmpty();
  }

  @Test
  void eachRevokedAddIsPairedWithOneLaterRequest() {
    add(h, 30);
    add(a, -30);
    add(a, -30);
    ActionId nearMiss = add(h, 29);
    ActionId first = add(h, 30);
    ActionId second = add(b, 30);
    add(h, 30);

    unpick.revoke("A");

    assertThat(asked()).containsExactly(nearMiss, first, second);
  }

  @Test
  void oneFixOfSeveralAddsIsAskedAbout() {
    add(a, -10);
    add(a, -20);
    add(b, -5);
    add(a, -3);
    ActionId fix = add(h, 33);

    unpick.revoke("A");

    assertThat(asked()).containsExactly(fix);
    unpick.decide(unpick.decisions().getFirst().undo());
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(95);
  }

  @Test
  void soIsEachMorningsFixOfTheNightsAdds_alsoWhileTheAgentGoesOn() {
    add(a, -10);
    add(a, -20);
    ActionId monday = add(h, 30);
    add(a, -5);
    add(a, -6);
    add(a, -1);
    ActionId tuesday = add(h, 11);

    unpick.revoke("A");

    assertThat(asked()).containsExactly(monday, tuesday);
  }

  @Test
  void aFixOfAddsThatCameByCallsAndByRequestsIsAskedAbout() {
    a.call(Shop.ORDER_TAKE, new Amount("tea", 10));
    add(a, -20);
    a.call(Shop.ORDER_TAKE, new Amount("tea", 4));
    ActionId fix = add(h, 34);

    unpick.revoke("A");

    assertThat(asked()).containsExactly(fix);
  }

  @Test
  void aFixThroughACallIsAskedAbout() {
    add(a, -30);
    h.call(Shop.ORDER_TAKE, new Amount("tea", -30));

    unpick.revoke("A");

    assertThat(asked()).hasSize(1);
    unpick.decide(unpick.decisions().getFirst().undo());
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(100);
  }

  @Test
  void ofTheSalesThroughCallsOnlyTheFirstIsAskedAbout() {
    IntStream.range(0, 5).forEach(_ -> add(a, 1));
    IntStream.range(0, 5).forEach(_ -> b.call(Shop.ORDER_SALE, new Amount("tea", 1)));

    unpick.revoke("A");

    assertThat(asked()).hasSize(1);
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(95);
  }

  @Test
  void soItIsWithSalesThatMatchTotals() {
    IntStream.range(0, 5).forEach(_ -> add(a, 1));
    ActionId first = b.call(Shop.SELL, new Amount("tea", 2)).action();
    b.call(Shop.SELL, new Amount("tea", 3));

    unpick.revoke("A");

    assertThat(asked()).containsExactly(first);
  }

  @Test
  void aFixOfMoreAddsThanAreSummedIsAskedAbout() {
    unpick.settleAfterEachWrite(false);
    IntStream.range(0, 1001).forEach(_ -> add(a, 1));
    ActionId fix = add(h, -1001);

    unpick.revoke("A");

    assertThat(asked()).containsExactly(fix);
  }

  @Test
  void aSaleOfTheSameSizeDoesNotHideTheFix() {
    add(a, 2);
    ActionId sale = b.call(Shop.SELL, new Amount("tea", 2)).action();
    ActionId fix = add(h, -2);

    unpick.revoke("A");

    assertThat(asked()).containsExactly(sale, fix);
  }

  @Test
  void aSaleThatIsAskedAboutHasItsPriceRepairedAllTheSame() {
    add(a, 2);
    a.set(Shop.PRICE, "tea", 1L);
    b.call(Shop.SELL, new Amount("tea", 2));

    unpick.revoke("A");
    assertThat(unpick.get(Shop.TAKINGS, "tea")).isEqualTo(20);
    unpick.decide(unpick.decisions().getFirst().keep());

    assertThat(asked()).isEmpty();
    assertThat(unpick.get(Shop.TAKINGS, "tea")).isEqualTo(20);
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(98);
  }

  @Test
  void aFixWhileThePlanIsOpenIsAskedAboutToo() {
    add(a, -30);
    RepairView plan = unpick.plan("A");
    ActionId fix = add(h, 30);

    unpick.apply(plan);

    assertThat(asked()).containsExactly(fix);
  }

  @Test
  void nothingIsAskedWhereThePersonSawTheRightStock() {
    add(a, -30);
    h.set(STOCK, "tea", 100L);
    add(h, 30);
    add(a, -7);
    unpick.revoke("A");
    add(h, 7);

    assertThat(asked()).isEmpty();
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(137);
  }

  @Test
  void reinstatingTheAgentEndsTheQuestion() {
    add(a, -30);
    add(h, 30);
    unpick.revoke("A");
    assertThat(asked()).hasSize(1);

    unpick.reinstate("A");

    assertThat(asked()).isEmpty();
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(100);
  }

  @Test
  void aKeptFixIsNotAskedAboutAfterItsCounterHasBeenAsItWasFound() {
    add(b, 30);
    add(a, -30);
    add(h, 30);
    unpick.revoke("A");
    unpick.decide(unpick.decisions().getFirst().keep());
    unpick.revoke("B");

    unpick.reinstate("B");

    assertThat(asked()).isEmpty();
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(160);
  }

  /** Otherwise no visit would find that an earlier keep, given over the other one, holds again. */
  @Test
  void theQuestionDependsOnEachCounterThatTheActionAddsTo() {
    add(a, 2);
    ActionId sale = h.call(Shop.SELL, new Amount("tea", 2)).action();

    unpick.revoke("A");

    assertThat(asked()).containsExactly(sale);
    assertThat(unpick.revised().get(sale).current().reads().rows())
        .anyMatch(read -> Cells.has(read.mask(), STOCK.number()))
        .anyMatch(read -> Cells.has(read.mask(), Shop.TAKINGS.number()));
  }

  @Test
  void aHotCountersOtherAddsAreNotRead() {
    unpick.settleAfterEachWrite(false);
    add(a, -30);
    ActionId fix = add(h, 30);
    for (int other = 0; other < 3000; other++) {
      add(h, other % 2 == 0 ? 30 : -1);
    }
    Group shop = cluster.partitionOf("shop", "tea");
    shop.restart();
    long before = shop.storeReads();

    unpick.revoke("A");

    assertThat(shop.storeReads() - before).isLessThan(500);
    assertThat(asked()).containsExactly(fix);
  }
}
