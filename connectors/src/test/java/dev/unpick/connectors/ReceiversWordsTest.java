package dev.unpick.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.sdk.Mail;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a receiver says is bounded, and shows no secret. */
class ReceiversWordsTest {
  private static final String SECRET = "Zq81/xKv+7Lm02pWe9Rt4Yu6Io3As5Df1Gh8Jk0Lz2Xc4Vb";
  private static final Mail MAIL = new Mail("Hi", "Hello");

  @Test
  void aTokenIsHiddenWhereverItIsCut() throws IOException {
    String filler = "x".repeat(250);
    assertThat(refusedOverHttp(header -> filler + header))
        .isEqualTo("HTTP 422 " + filler + "Bearer [secret]");
    assertThat(refusedOverHttp(header -> header.substring(0, 40) + "..."))
        .isEqualTo("HTTP 422 Bearer [secret]...");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PLAIN", "LOGIN"})
  void aQuotedLoginIsHidden(String mechanism) throws IOException {
    Outcome outcome =
        mailedTo(
            20,
            (in, out) -> {
              say(out, "220 Hello");
              in.readLine();
              say(out, "250-Hello\r\n250 AUTH " + mechanism);
              String login = in.readLine().replace("AUTH PLAIN ", "");
              for (int asked = 0; mechanism.equals("LOGIN") && asked < 2; asked++) {
                say(out, "334 Go on");
                login = in.readLine();
              }
              say(out, "500 What is " + login + "?");
            });
    assertThat(outcome).isEqualTo(Outcome.notSent("500 What is [secret]?", 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"220-more\r\n", "no line break"})
  void aReplyThatGoesOnAndOnEndsTheAttempt(String part) throws IOException {
    Outcome outcome = mailedTo(20, (_, out) -> out.write(part.repeat(400_000).getBytes(UTF_8)));
    assertThat(outcome.kind()).isEqualTo(Outcome.Kind.NOT_SENT);
    assertThat(outcome.text()).contains("replies have over");
  }

  @Test
  void aReplyThatTricklesEndsTheAttempt() throws IOException {
    Outcome outcome =
        mailedTo(
            1,
            (_, out) -> {
              for (int line = 0; line < 200; line++) {
                say(out, "220-Wait");
                Thread.sleep(100);
              }
              say(out, "554 The end");
            });
    assertThat(outcome.kind()).isEqualTo(Outcome.Kind.NOT_SENT);
    assertThat(outcome.text()).containsAnyOf("timed out", "took over");
  }

  private static String refusedOverHttp(UnaryOperator<String> quote) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String words = quote.apply(exchange.getRequestHeaders().getFirst("Authorization"));
          exchange.sendResponseHeaders(422, words.length());
          exchange.getResponseBody().write(words.getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    var url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (var sender = new Sender(new ConnectorConfig.Http(url, "SECRET", 20), SECRET)) {
      return sender.attempt(Attempt.Verb.SEND, "r", MAIL).text();
    } finally {
      server.stop(0);
    }
  }

  private interface Server {
    void converse(BufferedReader in, OutputStream out) throws IOException, InterruptedException;
  }

  private static Outcome mailedTo(int timeoutSeconds, Server server) throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(
          () -> {
            try (Socket socket = listener.accept()) {
              server.converse(
                  new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)),
                  socket.getOutputStream());
            } catch (IOException | InterruptedException _) {
              // The sender has hung up.
            }
          });
      var config =
          new ConnectorConfig.Smtp(
              "127.0.0.1",
              listener.getLocalPort(),
              "shop@example.com",
              null,
              "shop",
              "SECRET",
              timeoutSeconds);
      try (var sender = new Sender(config, SECRET)) {
        return sender.attempt(Attempt.Verb.SEND, "ann@example.com", MAIL);
      }
    }
  }

  private static void say(OutputStream out, String reply) throws IOException {
    out.write((reply + "\r\n").getBytes(UTF_8));
  }
}
