package dev.unpick.testkit;

import static dev.unpick.testkit.ErasedShop.BUY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.Erasure;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Other keys' actions have read a row that is erased, and are repaired weeks later. */
class ErasedReadersTest {
  private final ErasedShop shop = new ErasedShop();
  private final TestCluster unpick = shop.unpick;

  private void passDays(int days) {
    unpick.advanceTo(unpick.cluster().timeline().now() + TimeUnit.DAYS.toMicros(days));
  }

  private void awaitGone(long erasure) {
    for (int day = 0; day < 120 && unpick.erasure(erasure).state() != Erasure.State.GONE; day++) {
      passDays(1);
    }
    assertThat(unpick.erasure(erasure).state()).isEqualTo(Erasure.State.GONE);
  }

  /** The replay of a reinstated action asks for the row, and an amended one has its own record. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aLaterRepairOfItsReaderKeepsNothingOfAnErasedRow(boolean asks, boolean isFar) {
    String buyer =
        Stream.of("a", "b", "c", "d")
            .filter(it -> isFar != shop.partition("shop", it).equals(shop.partition("shop", "tea")))
            .findFirst()
            .orElseThrow();
    var order = unpick.as("bot").call(BUY, new ErasedShop.Order(buyer, "1", "", 0));
    long erasure = unpick.erase(List.of("shop"), "tea").id();
    passDays(28);
    if (asks) {
      unpick.revoke("bot");
      unpick.reinstate("bot");
    } else {
      unpick.amend(new Amendment(order.action(), null, null, Map.of("note", "other")));
    }
    unpick.questions().forEach(unpick::close);

    awaitGone(erasure);
    assertThat(unpick.placesOf("tea")).isEmpty();
  }
}
