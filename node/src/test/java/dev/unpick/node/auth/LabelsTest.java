package dev.unpick.node.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LabelsTest {
  private final Identity bot =
      Identity.of("bot", Role.AGENT, Duration.ofHours(1)).labelled(List.of("model=v7"));

  @Test
  void aDelegatesTokenKeepsItsHoldersLabels_andCannotChangeOne(@TempDir Path folder)
      throws IOException {
    var tokens = new Tokens("test", KeyRing.createIfMissing(folder));
    Identity scout = bot.delegate("scout", "grant:1", Scope.EVERYTHING, bot.expires());

    Identity read = tokens.verify(tokens.mint(scout.labelled(List.of("prompt=3"))), Instant.now());

    assertThat(read.caller().via()).containsExactly("bot", "grant:1", "model=v7", "prompt=3");
    assertThatThrownBy(() -> scout.labelled(List.of("model=v8"))).hasMessageContaining("one value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"admin", "=v", "k=", "k=a b", "k=a~b", "k=a=b", "$k=v"})
  void whatIsNoLabelIsRefused(String text) {
    assertThatThrownBy(() -> bot.labelled(List.of(text))).hasMessageContaining("KEY=VALUE");
  }

  @Test
  void noPrincipalIsNamedAsALabel_andNoOperatorHasOne() {
    assertThatThrownBy(() -> Identity.of("model=v7", Role.AGENT, Duration.ofHours(1)))
        .hasMessageContaining("principal");
    assertThatThrownBy(
            () -> Identity.of("ann", Role.OPERATOR, Duration.ofHours(1)).labelled(bot.labels()))
        .hasMessageContaining("takes no labels");
  }
}
