package dev.unpick.lab.scenario;

import static dev.unpick.lab.scenario.Shop.INSTRUCTIONS;
import static dev.unpick.lab.scenario.Shop.LINES;
import static dev.unpick.lab.scenario.Shop.NOTE;
import static dev.unpick.lab.scenario.Shop.PRICE;
import static dev.unpick.lab.scenario.Shop.PRODUCTS;
import static dev.unpick.lab.scenario.Shop.QUANTITY;
import static dev.unpick.lab.scenario.Shop.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A person's write is in doubt, because its row has come back or has gone. */
class KeptWritesTest extends Scenario {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anInsertOverARestoredRowLeavesItsOtherFields(boolean keep) {
    a.delete(PRODUCTS, "tea");
    h.insert(PRODUCTS, "tea", Map.of("price", 11, "note", "Entered again"));

    unpick.revoke("A");

    assertThat(unpick.get(STOCK, "tea")).isEqualTo(100);
    assertThat(unpick.get(PRICE, "tea")).isEqualTo(11);
    var decision = unpick.decisions().getFirst();
    unpick.decide(keep ? decision.keep() : decision.undo());
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(100);
    assertThat(unpick.get(PRICE, "tea")).isEqualTo(keep ? 11 : 10);
    assertThat(unpick.get(NOTE, "tea")).isEqualTo(keep ? "Entered again" : null);
    assertThat(unpick.decisions()).isEmpty();
  }

  @Test
  void theInsertCreatesItsRowAgainOnceTheDeleteIsReinstated() {
    a.delete(PRODUCTS, "tea");
    h.insert(PRODUCTS, "tea", Map.of());
    unpick.revoke("A");
    assertThat(unpick.get(PRICE, "tea")).isEqualTo(10);

    unpick.reinstate("A");

    assertThat(unpick.exists(PRODUCTS, "tea")).isTrue();
    assertThat(unpick.get(PRICE, "tea")).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepingAnEditOfAMissingRowCreatesTheRowWithThatEdit(boolean cited) {
    a.insert(LINES, "7", Map.of("quantity", 7));
    if (cited) {
      h.readRow(LINES, "7");
    }
    h.set(INSTRUCTIONS, "7", "Ring twice");
    unpick.revoke("A");
    assertThat(unpick.exists(LINES, "7")).isFalse();

    unpick.decide(unpick.decisions().getFirst().keep());

    assertThat(unpick.get(INSTRUCTIONS, "7")).isEqualTo("Ring twice");
    assertThat(unpick.get(QUANTITY, "7")).isNull();
    assertThat(unpick.decisions()).isEmpty();
    unpick.reinstate("A");
    assertThat(unpick.get(INSTRUCTIONS, "7")).isEqualTo("Ring twice");
    assertThat(unpick.get(QUANTITY, "7")).isEqualTo(7);
  }

  @Test
  void keepingSeveralEditsOfOneMissingRowLeavesThemAll() {
    a.insert(LINES, "7", Map.of());
    h.set(INSTRUCTIONS, "7", "Ring twice");
    h.set(QUANTITY, "7", 2L);
    unpick.revoke("A");

    unpick.decide(unpick.decisions().getFirst().keep(), unpick.decisions().getLast().keep());

    assertThat(unpick.get(INSTRUCTIONS, "7")).isEqualTo("Ring twice");
    assertThat(unpick.get(QUANTITY, "7")).isEqualTo(2);
    assertThat(unpick.decisions()).isEmpty();
  }
}
