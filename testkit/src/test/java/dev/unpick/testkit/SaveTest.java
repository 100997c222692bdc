package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.EditInput;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whole-row saves from a client that holds numbers as doubles, as JavaScript does. */
final class SaveTest {
  private final Table item = Table.of("shop", "item");
  private final Field<BigDecimal> price = item.decimal("price");
  private final Field<Long> barcode = item.integer("barcode");
  private final Field<String> note = item.text("note");
  private final TestCluster unpick =
      TestCluster.of(Service.named("shop").tables(item).independent(note, price).build());
  private final Actor ann = unpick.as("ann");

  @BeforeEach
  void stock() {
    ann.insert(item, "tea", Map.of("price", new BigDecimal("4.00")));
  }

  private void save(Map<String, ?> fields) {
    ann.readRow(item, "tea");
    ann.save(item, "tea", fields);
  }

  @ParameterizedTest
  @CsvSource({"99.90, 99.9", "100.00, 100", "0.0000001, 1e-7", "5, 5.0"})
  void aPriceThatComesBackInAnotherFormIsNotLaundered(BigDecimal wrong, BigDecimal saved) {
    unpick.as("bot").set(price, "tea", wrong);
    save(Map.of("price", saved, "note", "loose"));
    assertThat(unpick.get(price, "tea")).isEqualTo(wrong);

    unpick.revoke("bot");

    assertThat(unpick.get(price, "tea")).isEqualTo(new BigDecimal("4.00"));
    assertThat(unpick.get(note, "tea")).isEqualTo("loose");
    assertThat(unpick.decisions()).isEmpty();
  }

  @Test
  void aNumberThatLostDigitsIsRefusedAndAnyOtherChangeIsWritten() {
    ann.set(price, "tea", new BigDecimal("0.12345678901234567890"));
    assertThatThrownBy(() -> save(Map.of("price", new BigDecimal("0.12345678901234568"))))
        .hasMessageContaining("nearest floating-point number");
    save(Map.of("price", new BigDecimal("0.12345678901234567891")));
    assertThat(unpick.get(price, "tea")).isEqualTo(new BigDecimal("0.12345678901234567891"));

    ann.set(barcode, "tea", 9_007_199_254_740_993L);
    assertThatThrownBy(() -> save(Map.of("barcode", 9_007_199_254_740_992L)))
        .hasMessageContaining("nearest floating-point number");
    assertThat(unpick.get(barcode, "tea")).isEqualTo(9_007_199_254_740_993L);
  }

  @Test
  void aRowCanBeSavedAfterOneOfItsFieldsWasReadAgain() {
    Receipt whole = unpick.as("bob").readRow(item, "tea").receipt();
    unpick.as("bot").set(price, "tea", new BigDecimal("5.00"));
    ann.readRow(item, "tea", "price");
    unpick.as("carl").set(price, "tea", new BigDecimal("6.00"));

    ann.cite(whole).save(item, "tea", Map.of("price", new BigDecimal("5.00"), "note", "loose"));

    assertThat(unpick.get(note, "tea")).isEqualTo("loose");
    assertThat(unpick.get(price, "tea")).isEqualTo(new BigDecimal("6.00"));
  }

  @Test
  void aSaveOfAValueThatALaterReadHasOvertakenIsRefused() {
    Receipt whole = unpick.as("bob").readRow(item, "tea").receipt();
    unpick.as("bot").set(price, "tea", new BigDecimal("5.00"));
    ann.readRow(item, "tea", "price");

    assertThatThrownBy(
            () ->
                ann.cite(whole)
                    .save(item, "tea", Map.of("price", new BigDecimal("4.00"), "note", "loose")))
        .hasMessageContaining("read with different values");
  }

  @Test
  void aSaveThatMayBeOfAPartialCopyClearsNoOtherField() {
    ann.set(note, "tea", "loose");
    ann.readRow(item, "tea", "price");
    unpick.as("bob").set(barcode, "tea", 7L);

    assertThatThrownBy(() -> save(Map.of("price", 5))).hasMessageContaining("mean to clear it");

    ann.readRow(item, "tea", "price");
    save(Map.of("price", 5, "barcode", 7));
    assertThat(unpick.get(note, "tea")).isNull();
  }

  @Test
  void anotherSaveWithTheSameHashIsNoRepeat() {
    var byHash = new HashMap<Integer, String>();
    String second = "";
    String first = null;
    for (int number = 0; first == null; number++) {
      second = "note " + number;
      first =
          byHash.put(
              (int) Hashes.of(Hashes.of(0, Action.EDIT), Json.write(saveOf(second))), second);
    }
    ann.set(note, "tea", first);
    List<Receipt> read = List.of(unpick.as("bob").readRow(item, "tea").receipt());
    Group shop = unpick.cluster().partitionOf("shop", "tea");
    Caller bob = Caller.of("bob");
    assertThat(unpick.cluster().call(shop, new Command.Edit(bob, "key", saveOf(first), read)))
        .isInstanceOf(Reply.Done.class);

    Reply other = unpick.cluster().call(shop, new Command.Edit(bob, "key", saveOf(second), read));

    assertThat(other)
        .isInstanceOfSatisfying(
            Reply.Refused.class, it -> assertThat(it.problem()).isEqualTo(Problem.KEY_REUSED));
    ann.set(note, "tea", "later");
    List<Receipt> again = List.of(unpick.as("bob").readRow(item, "tea").receipt());
    shop.restart();
    assertThat(unpick.cluster().call(shop, new Command.Edit(bob, "key", saveOf(first), again)))
        .isInstanceOf(Reply.Done.class);
    assertThat(unpick.get(note, "tea")).isEqualTo("later");
  }

  private static EditInput saveOf(String note) {
    var fields = Json.MAPPER.createObjectNode().put("price", 5).put("note", note);
    return new EditInput(EditInput.Kind.SAVE, "item", "tea", fields, null);
  }

  @Test
  void aSaveOfTheWholeRowDropsNoClearAfterANarrowerRead() {
    ann.set(note, "tea", "loose");
    Receipt whole = unpick.as("bob").readRow(item, "tea").receipt();
    unpick.as("bob").insert(item, "bun", Map.of("note", "new"));
    ann.readRow(item, "tea", "price");

    Throwable refusal = catchThrowable(() -> ann.cite(whole).save(item, "tea", Map.of("price", 5)));

    if (refusal != null) {
      assertThat(refusal).hasMessageContaining("mean to clear it");
    }
    boolean isDropped = refusal == null && unpick.get(note, "tea") != null;
    assertThat(isDropped).isFalse();
  }
}
