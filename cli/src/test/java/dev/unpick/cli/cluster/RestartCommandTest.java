package dev.unpick.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartCommandTest {
  @ParameterizedTest
  @ValueSource(strings = {"{}", "{\"linkVersion\": \"unpick-link-999\"}"})
  void nodesOfAnEarlierOrALaterReleaseAreNotRestarted(String status) {
    assertThatThrownBy(() -> RestartCommand.checkLinksWith(Json.read(status, JsonNode.class)))
        .hasMessageContaining("cannot link");
  }
}
