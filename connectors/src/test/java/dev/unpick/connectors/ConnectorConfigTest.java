package dev.unpick.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Service;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConnectorConfigTest {
  private static ConnectorConfig read(String json) {
    return Json.read(json.replace('\'', '"'), ConnectorConfig.class);
  }

  @Test
  void mailIsEncryptedUnlessItStaysOnThisMachine() {
    assertThat(read("{'type':'smtp','host':'127.0.0.1','port':25,'from':'a@example.com'}"))
        .hasFieldOrPropertyWithValue("security", ConnectorConfig.Security.NONE);
    var remote = ConnectorConfig.Smtp.of("127.0.0.1.example.com", 25, "a@example.com");
    assertThat(read(Json.write(remote)))
        .hasFieldOrPropertyWithValue("security", ConnectorConfig.Security.STARTTLS);
  }

  @Test
  void mailsDefaultsSuitItsServers() {
    var config = ConnectorConfig.Smtp.of("smtp.example.com", 465, "a@example.com");
    assertThat(config.security()).isEqualTo(ConnectorConfig.Security.TLS);
    assertThat(config.timeout()).hasSeconds(60);
  }

  @Test
  void mistakesAreNamed() {
    assertThatThrownBy(() -> read("{'type':'http','url':'file:///tmp'}"))
        .hasMessageContaining("url must be");
    assertThatThrownBy(() -> read("{'type':'smtp','host':'h','port':25,'from':'me'}"))
        .hasMessageContaining("from must be one mail address");
    var needsToken = read("{'type':'http','url':'http://127.0.0.1','tokenEnv':'UNSET_TOKEN'}");
    assertThatThrownBy(() -> Connectors.open(Map.of("c", needsToken)))
        .hasMessageContaining("UNSET_TOKEN");
  }

  @Test
  void aKindMayNotPromiseMoreThanItsConnectorKeeps() {
    var kind = EffectKind.through("mail", "notice", Mail.class).deduplicatedFor(Duration.ofDays(1));
    var catalog = new Catalog().add(Service.named("shop").effect(kind).build(), 1);
    var smtp = ConnectorConfig.Smtp.of("127.0.0.1", 25, "a@example.com");

    assertThatThrownBy(() -> Connectors.check(catalog, Map.of()))
        .hasMessageContaining("does not define it");
    assertThatThrownBy(() -> Connectors.check(catalog, Map.of("mail", smtp)))
        .hasMessageContaining("SMTP cannot deduplicate");
  }
}
