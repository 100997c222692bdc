package dev.unpick.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.DeviceSignOn;
import dev.unpick.client.wire.SignOn;
import dev.unpick.model.Json;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Role;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Base64;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Against a real provider. It needs Node.js, and {@code npm ci} in src/test/oidc. */
@EnabledIfSystemProperty(named = "otherClients", matches = "true")
@Timeout(300)
class SignOnTest {
  private static final String AUDIENCE = "urn:unpick";
  private static final String ROW =
      "{\"service\":\"shop\",\"table\":\"items\",\"key\":\"tea\",\"fields\":{}}";

  private final int port = Ports.reserve();
  private final String issuer = "http://127.0.0.1:" + port;
  private ShopCluster shop;
  private Process provider;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    String settings =
        """
        oidc:
          issuer: %s
          clientId: unpick
          audience: "%s"
          groups:
            - {name: sre, role: operator, principalClaim: email}
            - {name: pager, role: on-call, principalClaim: email}
            - {name: bots, role: agent, scope: "shop:write"}
        """
            .formatted(issuer, AUDIENCE);
    shop = new ShopCluster(folder, 1, settings);
    startProvider("first");
    shop.start();
  }

  @AfterEach
  void stop() {
    provider.destroyForcibly();
    shop.close();
  }

  @Test
  void anAgentWorksWithItsAccessTokenWithinItsGroupsScope() throws Exception {
    String token = accessToken("pricing.bots", AUDIENCE);
    assertThat(whoami(token)).contains("pricing.bots", "agent", "shop:write");
    assertThat(shop.send(token, "POST", "/v1/insert", ROW).statusCode()).isEqualTo(200);
    assertThat(shop.send(token, "POST", "/v1/insert", ROW.replace("shop", "sales")).statusCode())
        .isEqualTo(403);
    String grant = member(shop.send(token, "POST", "/v1/grants", "{\"name\":\"a\"}"), "token");
    assertThat(whoami(grant)).contains("pricing.bots~a");

    assertThat(whoami(accessToken("pricing.bots", "urn:other"))).contains("401", "aud");
    assertThat(whoami(accessToken("ann~helper.bots", AUDIENCE)))
        .contains("hex:616e6e7e")
        .doesNotContain("~");
    String stray = accessToken("stray.strangers", AUDIENCE);
    assertThat(whoami(stray)).contains("403", "strangers");
    String forged =
        token.substring(0, token.lastIndexOf('.')) + stray.substring(stray.lastIndexOf('.'));
    assertThat(whoami(forged)).contains("401", "signature");
  }

  @Test
  void tokensOutliveTheProviderButNotTheirKey() throws Exception {
    String old = accessToken("pricing.bots", AUDIENCE);
    String unused = accessToken("pricing.bots", AUDIENCE);
    assertThat(whoami(old)).contains("pricing.bots");
    provider.destroyForcibly().waitFor();
    assertThat(whoami(unused)).contains("pricing.bots");

    startProvider("second");
    assertThat(whoami(accessToken("pricing.bots", AUDIENCE))).contains("pricing.bots");
    assertThat(whoami(old)).contains("401");
  }

  @Test
  void aPersonSignsOnInTheConsoleAndComesBackToTheirPage() throws Exception {
    whoami(accessToken("pricing.bots", AUDIENCE));
    try (var browser = new Browser()) {
      browser.open(URI.create(console() + "?code=stolen&state=other"));
      browser.sees("This tab did not start that sign-on");

      browser.open(URI.create(console() + "#/agent?name=pricing"));
      browser.click("Sign on with 127.0.0.1");
      logIn(browser, "ann.pager");
      browser.sees("person:ann@example.com (on-call)", "Block it and draft a plan");
      String auditor = shop.token("auditor", Role.AUDITOR);
      assertThat(
              until(
                  () -> shop.send(auditor, "GET", "/v1/audit", "").body(),
                  trail -> trail.contains("sign-on")))
          .contains("ann@example.com as on-call", issuer);

      // Its token fails as it would once it had expired.
      KeyRing.rotate(shop.cluster.secrets());
      KeyRing.retireOlder(shop.cluster.secrets());
      shop.restart("n1", Shop.SERVICES);
      browser.reload();
      browser.sees("person:ann@example.com (on-call)", "Block it and draft a plan");
    }
  }

  @Test
  void aTerminalGetsATokenOnceAVerifiedPersonHasConfirmed() throws Exception {
    whoami(accessToken("pricing.bots", AUDIENCE));
    assertThat(whoami(signOnInTerminal("bo.sre"))).contains("bo@example.com", "operator");
    assertThatThrownBy(() -> signOnInTerminal("unverified.sre"))
        .hasMessageContaining("has not verified");
  }

  private String signOnInTerminal(String login) throws Exception {
    try (var terminal = new DeviceSignOn(shop.cluster.urls(), null);
        var browser = new Browser()) {
      SignOn.Started started = terminal.start();
      String early = Json.write(new SignOn.Finish(started.secret(), null, null));
      assertThat(shop.send(null, "POST", "/v1/sign-on/finish", early).body())
          .isEqualTo("{\"slowDown\":false}");
      browser.open(URI.create(started.url()));
      browser.click("Continue");
      logIn(browser, login);
      return terminal.await(new SignOn.Started("", started.secret(), null, null, 1)).token();
    }
  }

  private static void logIn(Browser browser, String login) {
    browser.type("login", login);
    browser.type("password", "any");
    browser.click("Sign-in");
    browser.click("Continue");
  }

  private URI console() {
    return shop.cluster.urls().getFirst().resolve("/console/");
  }

  private void startProvider(String keyId) throws IOException {
    provider =
        new ProcessBuilder("node", "provider.js", "" + port, console().toString(), keyId)
            .directory(Path.of("src/test/oidc").toFile())
            .redirectErrorStream(true)
            .start();
    assertThat(provider.inputReader().lines().anyMatch("listening"::equals)).isTrue();
  }

  private String accessToken(String client, String audience) throws Exception {
    String secret = Base64.getEncoder().encodeToString((client + ":secret").getBytes(UTF_8));
    var request =
        HttpRequest.newBuilder(URI.create(issuer + "/token"))
            .header("Authorization", "Basic " + secret)
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "grant_type=client_credentials&resource=" + audience));
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return member(
          http.send(request.build(), HttpResponse.BodyHandlers.ofString()), "access_token");
    }
  }

  /** Asks again while the node fetches keys, as clients do. */
  private String whoami(String token) throws Exception {
    return until(() -> shop.send(token, "GET", "/v1/whoami", ""), it -> it.statusCode() != 503)
        .body();
  }

  private static <T> T until(Callable<T> ask, Predicate<T> done) throws Exception {
    T answer = ask.call();
    while (!done.test(answer)) {
      Thread.sleep(50);
      answer = ask.call();
    }
    return answer;
  }

  private static String member(HttpResponse<String> response, String name) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.read(response.body(), JsonNode.class).get(name).asText();
  }
}
