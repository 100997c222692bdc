package dev.unpick.testkit;

import static dev.unpick.testkit.ErasedShop.EVERYWHERE;
import static dev.unpick.testkit.ErasedShop.ORDERS;
import static dev.unpick.testkit.ErasedShop.STATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Json;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Paging;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeErasedKeyTest {
  private final ErasedShop shop = new ErasedShop();
  private final TestCluster unpick = shop.unpick;

  @ParameterizedTest
  @CsvSource({"2500, 10, 1024", "60, 50000, 21"})
  void theRowsThatARepairRestoresAreDeletedAgainInPieces(int rows, int chars, int mostInOne) {
    unpick.settleAfterEachWrite(false);
    for (int row = 0; row < rows; row++) {
      unpick.as("bot").insert(ORDERS, "ann/" + row, Map.of("state", "x".repeat(chars)));
    }
    unpick.revoke("bot");
    unpick.erase(EVERYWHERE, "ann");
    unpick.as("clerk").insert(ORDERS, "ann/9", Map.of("state", "new"));

    for (int round = 0; round < 2; round++) {
      long repair = unpick.reinstate("bot").id();
      assertThat(unpick.revised().values())
          .filteredOn(it -> it.action().isErasure())
          .extracting(it -> it.current().writes().size())
          .hasSizeGreaterThan(2)
          .allMatch(deleted -> deleted <= mostInOne);
      assertThat(shop.inspect().exportRows("shop", "orders", Paging.first(9)).items()).hasSize(1);
      assertThat(Json.write(shop.inspect().effects(repair, EffectFilter.ALL, Paging.first(100))))
          .doesNotContain("ann");
      unpick.revoke("bot");
    }
    assertThat(unpick.get(STATE, "ann/9")).isEqualTo("new");
  }
}
