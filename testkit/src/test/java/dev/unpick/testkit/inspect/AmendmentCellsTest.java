package dev.unpick.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.view.Amendment;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.math.BigDecimal;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An amendment's cells are read as an import's are. */
final class AmendmentCellsTest {
  private final Table item = Table.of("shop", "item");
  private final Field<Long> cents = item.integer("cents");
  private final Field<BigDecimal> weight = item.decimal("weight");
  private final Field<Boolean> open = item.flag("open");
  private final TestCluster test = TestCluster.of(Service.named("shop").tables(item).build());
  private final ActionId insert =
      test.as("bot")
          .insert(item, "tea", Map.of("cents", 45100, "weight", 2, "open", true))
          .action();

  private void amend(String field, String cell) {
    test.amend(new Amendment(insert, null, null, Map.of("fields." + field, cell)));
  }

  @ParameterizedTest
  @CsvSource({"FALSE, 450.0", "f, +450", "0, ' 450 '"})
  void flagsAndNumbersAsSpreadsheetsWriteThem(String flag, String number) {
    amend("open", flag);
    amend("cents", number);
    amend("weight", "3.00");

    assertThat(test.get(open, "tea")).isFalse();
    assertThat(test.get(cents, "tea")).isEqualTo(450);
    assertThat(test.get(weight, "tea")).isEqualTo(new BigDecimal("3.00"));
  }

  @Test
  void anAmendmentThatNamesNothingIsRefused() {
    assertThatThrownBy(() -> test.amend(Amendment.replace(insert, Json.MAPPER.createObjectNode())))
        .hasMessageContaining("names nothing to change");
    assertThat(test.repairs()).isEmpty();
  }

  @Test
  void nullIsNoNumberOrFlag() {
    assertThatThrownBy(() -> amend("cents", "null"))
        .hasMessageContaining("is not written like that");
    assertThatThrownBy(() -> amend("open", "null"))
        .hasMessageContaining("is not written like that");
    assertThatThrownBy(() -> amend("cents", "450.5")).hasMessageContaining("cannot hold 450.5");
  }
}
