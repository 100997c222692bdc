package dev.unpick.testkit;

import static dev.unpick.testkit.ErasedShop.ACCOUNTS;
import static dev.unpick.testkit.ErasedShop.BUY;
import static dev.unpick.testkit.ErasedShop.OWED;
import static dev.unpick.testkit.ErasedShop.POST;
import static dev.unpick.testkit.ErasedShop.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.RepairView;
import dev.unpick.testsupport.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each shows a row of docs/known-issues.md. See journal/bugs/open-bugs-of-erasure.md. */
class OpenErasureBugsTest {
  private final ErasedShop shop = new ErasedShop();
  private final TestCluster unpick = shop.unpick;

  @Test
  void aNewCallStandsThoughItsReceiverHasYetToHearOfTheOrder() {
    unpick.settleAfterEachWrite(false);
    Group receiver = shop.partition("billing", "ann");
    receiver.stop(0);
    unpick.startErasing(List.of("billing"), "ann");
    shop.pass(2);
    shop.call(BUY, "ann", "new");

    unpick.cluster().coordinator().stop(0);
    receiver.start();
    shop.pass(5);
    unpick.cluster().coordinator().start();
    shop.pass(5);
    assertThat(unpick.get(OWED, "total")).isEqualTo(10);
    boolean hasRow = unpick.exists(ACCOUNTS, "ann");
    KnownBug.stillBreaks(() -> assertThat(hasRow).isTrue());
  }

  @Test
  void aPlanCountsNoPostingToAnErasedKey() {
    unpick.as("bot").set(PRICE, "tea", 300L);
    shop.call(POST, "ann", "1");
    unpick.erase(List.of("billing"), "ann");

    var total = RepairView.Total.of(unpick.plan("bot").partitions());
    KnownBug.stillBreaks(() -> assertThat(total.money()).isEmpty());
  }
}
