package dev.unpick.cli.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.client.wire.SignOn;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against a node that renews the secret "open". It takes "busy2" and fails twice. */
@SuppressWarnings("NullAway.Init")
class SavedLoginTest {
  private final List<String> asked = new CopyOnWriteArrayList<>();
  private HttpServer node;
  private String home;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    home = System.setProperty("user.home", folder.toString());
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/v1/sign-on/finish", this::answer);
    node.start();
    assumeTrue(StateFolder.of("login").startsWith(folder), "XDG_STATE_HOME is set");
  }

  @AfterEach
  void stop() {
    node.stop(0);
    System.setProperty("user.home", home);
  }

  @Test
  void commandsThatStartTogetherUseARenewalOnce() throws IOException {
    SavedLogin login = saved(-5, "open");

    assertThat(List.of(login.unexpiredToken(), login.unexpiredToken())).containsOnly("new");
    assertThat(SavedLogin.find().orElseThrow().unexpiredToken()).isEqualTo("new");
    assertThat(asked).hasSize(1);
  }

  @Test
  void aTokenThatIsNotRenewedServesUntilItEnds() throws IOException {
    assertThat(saved(120, "closed").unexpiredToken()).isEqualTo("old");
    assertThatThrownBy(saved(-5, "closed")::unexpiredToken)
        .hasMessageContainingAll("The account is closed", "unpick login");
  }

  @Test
  void theNewSecretOfAFailedRenewalIsKept_andNoneIsSentTwice() throws IOException {
    assertThatThrownBy(saved(-5, "busy4")::unexpiredToken).hasMessageContaining("Try again");

    assertThat(SavedLogin.find().orElseThrow().unexpiredToken()).isEqualTo("new");
    assertThat(asked).hasSize(5).doesNotHaveDuplicates();
  }

  private SavedLogin saved(int seconds, String renewal) throws IOException {
    var url = URI.create("http://127.0.0.1:" + node.getAddress().getPort() + "/");
    String expires = Instant.now().plusSeconds(seconds).toString();
    var login = new SavedLogin(List.of(url), null, "old", expires, renewal);
    login.save();
    return login;
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      asked.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
      Matcher busy = Pattern.compile("busy(\\d)").matcher(asked.getLast());
      if (busy.find()) {
        int left = Integer.parseInt(busy.group(1)) - 1;
        var why = ProblemDetails.of(Reply.refuse(Problem.UNAVAILABLE, "UserInfo is down"));
        var failed =
            new SignOn.Finished(null, null, false, left == 0 ? "open" : "busy" + left, why);
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().write(Json.write(failed).getBytes(UTF_8));
        return;
      }
      boolean isOpen = asked.getLast().contains("open");
      var holder =
          Map.of(
              "principal",
              "person:ann",
              "via",
              List.of(),
              "labels",
              List.of(),
              "role",
              "operator",
              "scope",
              "*:write",
              "expires",
              Instant.now().plusSeconds(3600).toString());
      Object answer =
          isOpen
              ? Map.of("token", "new", "holder", holder, "slowDown", false, "renewal", "next")
              : ProblemDetails.of(Reply.refuse(Problem.UNAUTHENTICATED, "The account is closed"));
      exchange.sendResponseHeaders(isOpen ? 200 : 401, 0);
      exchange.getResponseBody().write(Json.write(answer).getBytes(UTF_8));
    }
  }
}
