package dev.unpick.core.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower may show its cursor to release 0.7.0, which refuses members that it does not know. */
final class FeedCursorTest {
  @ParameterizedTest
  @NullSource
  @ValueSource(ints = {0, 3})
  void itHasOnlyTheMembersOfThatRelease(@Nullable Integer tables) {
    var cursor = new ChangeFeed.Cursor("shop", Map.of(), 7, 5L, tables);

    String json = new String(Base64.getUrlDecoder().decode(cursor.text()), StandardCharsets.UTF_8);

    assertThat(Json.read(json, JsonNode.class).fieldNames())
        .toIterable()
        .containsExactlyInAnyOrder("service", "places", "first", "narrowedBy");
    assertThat(ChangeFeed.Cursor.parse(cursor.text())).isEqualTo(cursor);
  }
}
