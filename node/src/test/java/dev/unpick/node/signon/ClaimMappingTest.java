package dev.unpick.node.signon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.node.config.OidcConfig;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClaimMappingTest {
  @Test
  void aNestedOrNamespacedClaimIsLabelledByItsLastPart() {
    String claims =
        """
        {"sub": "bot", "groups": ["g"], "agent": {"model": "v7"}, "https://example.com/prompt": 12}
        """;

    assertThat(
            mapping("agent", "/agent/model", "https://example.com/prompt")
                .identify(Json.read(claims, JsonNode.class), Instant.MAX)
                .labels())
        .containsExactly("model=v7", "prompt=12");
  }

  @Test
  void labelsThatWouldShutAWholeGroupOutAreRefusedAtTheStart() {
    assertThatThrownBy(() -> mapping("on-call", "team")).hasMessageContaining("takes no labels");
    assertThatThrownBy(() -> mapping("agent", "my model")).hasMessageContaining("KEY=VALUE");
  }

  private static ClaimMapping mapping(String role, String... labelClaims) {
    var group = new OidcConfig.Group("g", role, null, null, List.of(labelClaims));
    return new ClaimMapping(
        new OidcConfig("", null, null, "", null, null, null, null, List.of(group)));
  }
}
