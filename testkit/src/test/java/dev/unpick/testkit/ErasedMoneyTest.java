package dev.unpick.testkit;

import static dev.unpick.testkit.ErasedShop.BID;
import static dev.unpick.testkit.ErasedShop.EVERYWHERE;
import static dev.unpick.testkit.ErasedShop.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Json;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Paging;
import org.junit.jupiter.api.Test;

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

  @Test
  void aChargeIsRefunded_thoughAnErasedActionWantsItsReference() {
    bothBid();
    unpick.erase(EVERYWHERE, "ann");

    unpick.revoke("bot");
    assertThat(shop.paid("bob")).isZero();
    assertThat(shop.paid("ann")).isZero();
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
