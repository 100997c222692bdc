package dev.unpick.node.signon;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jwt.JWTClaimsSet;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Role;
import dev.unpick.node.config.OidcConfig;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BearerRuleTest {
  private final BearerRule rule =
      new BearerRule(
          Json.read(
              "{'issuer':'https://id.example','clientId':'unpick','audience':'api','groups':[]}"
                  .replace('\'', '"'),
              OidcConfig.class));

  @Test
  void onlyAProgramMayComeFromAnotherClient_orHaveANameThatCanChange() {
    send("api", "deployer", "deployer", Role.OPERATOR);
    send("unpick", "unpick", "unpick", Role.OPERATOR);
    send("api", "unpick", "pricer", Role.AGENT);
    send("api", "fleet", "pricer", Role.AGENT);

    assertThatThrownBy(() -> send("unpick", "unpick", "u1", Role.OPERATOR))
        .hasMessageContaining("unpick login");
    assertThatThrownBy(() -> send("api", "wiki", "u1", Role.OPERATOR))
        .hasMessageContaining("another application");
    assertThatThrownBy(() -> send("unpick", "unpick", "ann@example.com", Role.AGENT))
        .hasMessageContaining("can change");
  }

  private void send(String audience, String party, String name, Role role) {
    rule.require(
        new JWTClaimsSet.Builder().subject("u1").audience(audience).claim("azp", party).build(),
        Identity.of(name, role, Duration.ofHours(1)));
  }
}
