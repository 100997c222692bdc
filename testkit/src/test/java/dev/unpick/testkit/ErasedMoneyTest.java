package dev.unpick.testkit;

import static dev.unpick.testkit.ErasedShop.BID;
import static dev.unpick.testkit.ErasedShop.CHARGE;
import static dev.unpick.testkit.ErasedShop.EVERYWHERE;
import static dev.unpick.testkit.ErasedShop.PAY;
import static dev.unpick.testkit.ErasedShop.POST;
import static dev.unpick.testkit.ErasedShop.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Json;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.DroppedCorrection;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Paging;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure drops the erased key's corrections, and nobody else's. */
class ErasedMoneyTest {
  private final ErasedShop shop = new ErasedShop();
  private final TestCluster unpick = shop.unpick;

  /** Bob wins a lot at a wrong price. At the right one, Ann wins it. */
  private void bothBid() {
    unpick.as("bot").set(PRICE, "tea", 300L);
    shop.call(BID, "ann", "lot", 10);
    shop.call(BID, "bob", "lot", 300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCheckAndTheOrderNameTheRefundThatIsDropped_plannedOrQueued(boolean isQueued) {
    unpick.as("bot").set(PRICE, "tea", 300L);
    shop.call(PAY, "ann", "1");
    shop.call(PAY, "bob", "2");

    unpick.receivers().behave(CHARGE, _ -> Outcome.notSent("Busy", 1_000_000));
    long repair = (isQueued ? unpick.startRevoking("bot") : unpick.plan("bot")).id();
    shop.pass(5);

    List<DroppedCorrection> due = shop.inspect().checkErasure(EVERYWHERE, List.of("ann")).dropped();
    assertThat(due)
        .singleElement()
        .returns("ann", DroppedCorrection::key)
        .returns(repair, DroppedCorrection::repair);
    assertThat(due.getFirst().money())
        .hasEntrySatisfying("EUR", it -> assertThat(it.net()).isEqualByComparingTo("-2.90"));
    assertThat(unpick.startErasing(EVERYWHERE, "ann").dropped())
        .containsExactly(due.getFirst().withoutKey());
    shop.pass(2);
    assertThat(shop.inspect().checkErasure(EVERYWHERE, List.of("ann")).dropped()).isEmpty();
  }

  @Test
  void aPostingIsNamedIfItsReceiverIsErased_andNotIfItsSenderIs() {
    unpick.as("bot").set(PRICE, "tea", 300L);
    shop.call(POST, "ann", "1");
    unpick.plan("bot");

    assertThat(shop.inspect().checkErasure(List.of("shop"), List.of("ann")).dropped()).isEmpty();
    assertThat(shop.inspect().checkErasure(List.of("billing"), List.of("ann")).dropped())
        .singleElement()
        .returns("entry", DroppedCorrection::kind);
  }

  @Test
  void aChargeIsRefunded_thoughAnErasedActionWantsItsReference() {
    bothBid();
    unpick.erase(EVERYWHERE, "ann");

    unpick.revoke("bot");
    assertThat(shop.paid("bob")).isZero();
    assertThat(shop.paid("ann")).isZero();
  }

  @Test
  void alsoIfThatActionHadTakenTheChargeOverBeforeItWasErased() {
    bothBid();
    unpick.receivers().behave(CHARGE, _ -> Outcome.notSent("Busy", 1_000_000));
    unpick.startRevoking("bot");
    shop.pass(5);
    unpick.startErasing(EVERYWHERE, "ann");
    shop.pass(2);

    unpick.receivers().behave(CHARGE, _ -> Outcome.done(""));
    shop.pass(60);
    assertThat(shop.paid("bob")).isZero();
    assertThat(shop.paid("ann")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"bob, 300, false", "bob, 300, true", "carl, 0, false", "carl, 0, true"})
  void aChargeThatWasHandedOverBeforeItsOwnKeyWasErasedIsNotReversed(
      String erased, long bobPays, boolean leadersChange) {
    bothBid();
    unpick.receivers().behave(CHARGE, _ -> Outcome.notSent("Busy", 1_000_000));
    long repair = unpick.startRevoking("bot").id();
    shop.pass(5);

    assertThat(unpick.startErasing(EVERYWHERE, erased).dropped()).hasSize(bobPays == 0 ? 0 : 1);
    if (leadersChange) {
      for (String key : List.of("bob", "ann")) {
        shop.partition("shop", key).stop(0);
        shop.pass(3);
        shop.partition("shop", key).start();
      }
    }
    shop.pass(2);
    unpick.receivers().behave(CHARGE, _ -> Outcome.done(""));
    shop.pass(60);

    assertThat(shop.paid("ann")).isEqualTo(10);
    assertThat(shop.paid("bob")).isEqualTo(bobPays);
    var effects = shop.inspect().outside(repair, EffectFilter.ALL, Paging.first(9));
    assertThat(effects.items()).allMatch(it -> it.status().rank() == Status.KEPT.rank());
    assertThat(Json.write(effects)).doesNotContain(erased);
  }

  @Test
  void aChargeThatAnotherActionHasTakenBackIsHiddenOnceItsOwnKeyIsErased() {
    bothBid();
    RepairView repair = unpick.revoke("bot");
    unpick.erase(EVERYWHERE, "bob");

    assertThat(Json.write(shop.inspect().outside(repair.id(), EffectFilter.ALL, Paging.first(9))))
        .contains("ann street")
        .doesNotContain("bob");
  }

  @Test
  void anErasedChargeIsNeitherReversedNorShown_thoughAnotherActionWantsItsReference() {
    bothBid();
    unpick.erase(EVERYWHERE, "bob");

    RepairView repair = unpick.revoke("bot");
    assertThat(shop.paid("bob")).isEqualTo(300);
    assertThat(shop.paid("ann")).isEqualTo(10);
    assertThat(Json.write(shop.inspect().outside(repair.id(), EffectFilter.ALL, Paging.first(9))))
        .contains("ann street")
        .doesNotContain("bob");
  }
}
