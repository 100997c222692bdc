package dev.unpick.model.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.model.history.Changes.Changed;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The price of the second line is changed to 0, and then the list changes under that. */
final class ChangesTest {
  @ParameterizedTest
  @CsvSource({
    "a1 m9 t7, a1 m9 t7, a1 m0 t7",
    "a1 m9 t7, m9 t7, m0 t7",
    "a1 m9 t7, b2 a1 m9 t7, b2 a1 m0 t7",
    "a1 m9 t7, t7 a1 m9, t7 a1 m0",
    "a1 m9 t7, m0 t7, m0 t7",
    "a1 m9 t7, t6 a2 m9, t6 a2 m0",
    "a1 m9 t7, a2 m0 t6, a2 m0 t6",
    "m9 m9 t7, m9 m9 t6, m9 m0 t6",
    "m9 m9 t7, m9 m0 t7, m9 m0 t7",
  })
  void aChangeStaysWithItsItem(String seen, String offered, String right) {
    assertThat(changed(seen, offered)).isEqualTo(input(right));
  }

  @ParameterizedTest
  @CsvSource({
    "a1 m9 t7, a1 t7",
    "m9 m9 t7, m9 t7",
    "a1 m9, m9 m9 a1",
    "a1 m9, a1",
    "m4 y9, a1 m4",
    "a1 m9 t7, m8 t7",
    "a1 m9 t7, t6 a2 m8",
    "a1 m9 t7, a2 m8 t6",
    "m9 m9 t7, m9 m8 t7"
  })
  void anItemThatHasGoneOrChangedOrHasATwinLeavesNoList(String seen, String offered) {
    assertThat(Json.read(changed(seen, offered), JsonNode.class).get("lines").isArray()).isFalse();
  }

  /** The member at the path is changed to 0 in the only item, which a repair then changes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          price      | {'sku':'piano','price':9}            | {'sku':'tea','price':3}            | false
          price      | {'sku':'piano','price':9,'count':1}  | {'sku':'tea','price':9,'count':1}  | false
          price      | {'id':7,'price':9,'unit':'EUR'}      | {'id':4,'price':3,'unit':'EUR'}    | false
          count      | {'id':7,'count':1}                   | {'id':4,'count':1}                 | false
          sku        | {'sku':'piano','count':1}            | {'sku':'tea','count':1}            | false
          price      | {'price':9}                          | {'price':3}                        | false
          of.price   | {'of':{'sku':'a','price':9},'n':1}   | {'of':{'sku':'b','price':3},'n':1} | false
          price      | {'id':7,'price':9}                   | {'id':7,'price':3}                 | false
          id         | {'id':7,'price':9}                   | {'id':4,'price':9}                 | false
          price      | {'id':7,'price':9}                   | {'id':7,'price':0}                 | true
          count      | {'sku':'tea','price':9,'count':1}    | {'sku':'tea','price':3,'count':1}  | false
          off        | {'id':7,'off':1,'unit':'EUR'}        | {'id':4,'off':1,'unit':'EUR'}      | false
          to         | {'to':'bob','sum':5,'unit':'EUR'}    | {'to':'ann','sum':5,'unit':'EUR'}  | false
          note       | {'sku':'tea','note':'x'}             | {'sku':'tea','note':'y'}           | false
          parts.0    | {'parts':[5,6]}                      | {'parts':[5,7]}                    | true
          parts.1    | {'parts':[5,6]}                      | {'parts':[5,7]}                    | false
          """)
  void anotherItemInItsPlaceDoesNotTakeTheChange(
      String path, String seen, String offered, boolean takes) {
    String change = "0";
    for (String name : List.of(("lines.0." + path).split("[.]")).reversed()) {
      change = "{\"%s\":%s}".formatted(name, change);
    }
    UnaryOperator<String> input = item -> "{\"lines\":[" + item.replace('\'', '"') + "]}";
    String order = Changed.of(input.apply(seen)).withLists(Json.read(change, JsonNode.class));

    JsonNode result = Json.read(Changes.apply(input.apply(offered), order), JsonNode.class);

    assertThat(result.findValue("was") == null).isEqualTo(takes);
  }

  @Test
  void changesToOneItemAddUp_inAnyOrder_andEachHoldsWithoutTheOther() {
    String offered = input("a1 m9");
    JsonNode price = Json.read("{\"lines\":{\"1\":{\"price\":5}}}", JsonNode.class);
    JsonNode sku = Json.read("{\"lines\":{\"1\":{\"sku\":\"t\"}}}", JsonNode.class);
    String first = Changed.of(offered).withLists(price);
    String beside = Changed.of(offered).withLists(sku);
    String onTop = Changed.of(offered).with(first).withLists(sku);

    assertThat(under(offered, first, beside)).isEqualTo(input("a1 t5"));
    assertThat(under(offered, beside, first)).isEqualTo(input("a1 t5"));
    assertThat(under(offered, onTop)).isEqualTo(input("a1 t9"));
    assertThat(under(input("m9"), onTop)).isEqualTo(input("t9"));
    assertThat(under(input("a1 m5"), first, onTop)).isEqualTo(input("a1 t5"));
    assertThat(under(input("a1 m3"), first, onTop)).contains("was");
    assertThat(under(input("a1 p9"), onTop)).contains("was");
    assertThat(Changes.withoutLists(onTop)).isEqualTo(Json.write(sku));
  }

  @Test
  void anItemOfAListThatWasGivenWholeGoesWithThatList() {
    String offered = input("a1 m9");
    JsonNode price = Json.read("{\"lines\":{\"1\":{\"price\":5}}}", JsonNode.class);
    String onTop = Changed.of(offered).with(input("a1 p9")).withLists(price);

    assertThat(under(offered, input("a1 p9"), onTop)).isEqualTo(input("a1 p5"));
    assertThat(under(offered, onTop)).contains("was");
  }

  private static String under(String offered, String... orders) {
    Changed input = Changed.of(offered);
    for (String order : orders) {
      input = input.with(order);
    }
    return Json.write(input.value());
  }

  private static String changed(String seen, String offered) {
    JsonNode changes = Json.read("{\"lines\":{\"1\":{\"price\":0}}}", JsonNode.class);
    return Changes.apply(input(offered), Changed.of(input(seen)).withLists(changes));
  }

  private static String input(String lines) {
    return Arrays.stream(lines.split(" ", -1))
        .map(line -> "{\"sku\":\"%c\",\"price\":%c}".formatted(line.charAt(0), line.charAt(1)))
        .collect(Collectors.joining(",", "{\"lines\":[", "]}"));
  }
}
