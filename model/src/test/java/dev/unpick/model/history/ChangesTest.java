package dev.unpick.model.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import java.util.Arrays;
import java.util.stream.Collectors;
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
    "a1 m9 t7, m8 t7, m0 t7",
    "a1 m9 t7, t6 a2 m8, t6 a2 m0",
    "a1 m9 t7, a2 m8 t6, a2 m0 t6",
    "m9 m9 t7, m9 m9 t6, m9 m0 t6",
    "m9 m9 t7, m9 m8 t7, m9 m0 t7",
  })
  void aChangeStaysWithItsItem(String seen, String offered, String right) {
    assertThat(changed(seen, offered)).isEqualTo(input(right));
  }

  @ParameterizedTest
  @CsvSource({"a1 m9 t7, a1 t7", "m9 m9 t7, m9 t7", "a1 m9, m9 m9 a1", "a1 m9, a1", "m4 y9, a1 m4"})
  void anItemThatHasGoneOrHasATwinLeavesNoList(String seen, String offered) {
    assertThat(Json.read(changed(seen, offered), JsonNode.class).get("lines").isArray()).isFalse();
  }

  private static String changed(String seen, String offered) {
    JsonNode changes = Json.read("{\"lines\":{\"1\":{\"price\":0}}}", JsonNode.class);
    return Changes.apply(input(offered), Changes.withListsOf(input(seen), changes));
  }

  private static String input(String lines) {
    return Arrays.stream(lines.split(" ", -1))
        .map(line -> "{\"sku\":\"%c\",\"price\":%c}".formatted(line.charAt(0), line.charAt(1)))
        .collect(Collectors.joining(",", "{\"lines\":[", "]}"));
  }
}
