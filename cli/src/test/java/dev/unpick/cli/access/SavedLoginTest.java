package dev.unpick.cli.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.client.wire.SignOn;
import dev.unpick.client.wire.Topology;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Against a node that renews the secret "open". It takes "busy2" and fails twice. */
@SuppressWarnings("NullAway.Init")
class SavedLoginTest {
  private final List<String> asked = new CopyOnWriteArrayList<>();
  private final AtomicInteger answersToLose = new AtomicInteger();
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

    assertThat(List.of(login.unexpired().token(), login.unexpired().token())).containsOnly("new");
    assertThat(SavedLogin.find().orElseThrow().unexpired().token()).isEqualTo("new");
    assertThat(asked).hasSize(1);
  }

  @Test
  void aTokenThatIsNotRenewedServesUntilItEnds() throws IOException {
    assertThat(saved(120, "closed").unexpired().token()).isEqualTo("old");
    assertThatThrownBy(saved(-5, "closed")::unexpired)
        .hasMessageContainingAll("The account is closed", "unpick login");
  }

  @Test
  void theNewSecretOfAFailedRenewalIsKept_andNoneIsSentTwice() throws IOException {
    assertThatThrownBy(saved(-5, "busy4")::unexpired).hasMessageContaining("Try again");

    assertThat(SavedLogin.find().orElseThrow().unexpired().token()).isEqualTo("new");
    assertThat(asked).hasSize(5).doesNotHaveDuplicates();
  }

  @Test
  void aRenewalWhoseAnswerIsLostIsRepeatedAtTheSameNode() throws IOException {
    answersToLose.set(1);

    assertThat(saved(-5, "open").unexpired().token()).isEqualTo("new");
    assertThat(asked).hasSize(2);
  }

  @Test
  @Timeout(60)
  void aCommandThatOutlastsItsTokenGoesOnWithTheNext() throws Exception {
    try (var token = new LastingToken(saved(1, "open"))) {
      while (!token.current().equals("new")) {
        Thread.sleep(20);
      }
    }

    assertThat(SavedLogin.find().orElseThrow().renewal()).isEqualTo("next");
  }

  @Test
  void butNotAfterALogout_norAsWhoeverHasSignedOnSince() throws IOException {
    SavedLogin first = saved(60, "open", tokenOf("ann"));

    saved(60, "open", tokenOf("bob"));
    assertThat(first.renewedIfStillSaved()).isEmpty();

    SavedLogin later = saved(60, "open", tokenOf("ann") + "AAAA");
    assertThat(first.renewedIfStillSaved()).contains(later);

    SavedLogin.forget();
    assertThat(first.renewedIfStillSaved()).isEmpty();
    assertThat(asked).isEmpty();
  }

  /** As after `secrets retire-key`. */
  @Test
  void aTokenThatTheNodesNoLongerTakeIsRenewedAtOnce() throws IOException {
    node.createContext("/v1/routes", SavedLoginTest::takeOnlyTheNewToken);

    try (Connection connection = saved(3600, "open").open()) {
      assertThat(connection.token()).isEqualTo("new");
    }
  }

  private static void takeOnlyTheNewToken(HttpExchange exchange) throws IOException {
    try (exchange) {
      boolean isNew = "Bearer new".equals(exchange.getRequestHeaders().getFirst("Authorization"));
      Object answer =
          isNew
              ? new Topology(Map.of(), List.of(List.of()))
              : ProblemDetails.of(Reply.refuse(Problem.UNAUTHENTICATED, "Its key is retired"));
      exchange.sendResponseHeaders(isNew ? 200 : 401, 0);
      exchange.getResponseBody().write(Json.write(answer).getBytes(UTF_8));
    }
  }

  private static String tokenOf(String name) {
    return Stream.of("{\"alg\":\"HS256\"}", "{\"sub\":\"" + name + "\"}", "signed")
        .map(part -> Base64.getUrlEncoder().withoutPadding().encodeToString(part.getBytes(UTF_8)))
        .collect(Collectors.joining("."));
  }

  private SavedLogin saved(int seconds, String renewal) throws IOException {
    return saved(seconds, renewal, "old");
  }

  private SavedLogin saved(int seconds, String renewal, String token) throws IOException {
    var url = URI.create("http://127.0.0.1:" + node.getAddress().getPort() + "/");
    String expires = Instant.now().plusSeconds(seconds).toString();
    var login = new SavedLogin(List.of(url), null, token, expires, renewal);
    login.save();
    return login;
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      asked.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
      if (answersToLose.getAndDecrement() > 0) {
        return;
      }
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
