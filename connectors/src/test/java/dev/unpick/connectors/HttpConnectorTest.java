package dev.unpick.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Attempt.Verb;
import dev.unpick.model.api.Outcome;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpConnectorTest {
  private static final int HANG_UP = 0;
  private static final int STALL_IN_THE_BODY = 1;
  private static final Map<String, BigDecimal> PAYLOAD = Map.of("postage", new BigDecimal("1.10"));

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/v1/";
  private final Sender sender = new Sender(new ConnectorConfig.Http(URI.create(url), "SECRET", 20));
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private volatile int status = 200;
  private volatile String body = "{}";
  private volatile String contentType = "application/json";
  private volatile String retryAfter = "soon";

  HttpConnectorTest() throws IOException {
    server.createContext("/", this::serve);
    server.start();
  }

  private void serve(HttpExchange exchange) throws IOException {
    requests.add(
        String.join(
            " ",
            exchange.getRequestMethod(),
            exchange.getRequestURI().toString(),
            exchange.getRequestHeaders().getFirst("Authorization"),
            exchange.getRequestHeaders().getFirst("Idempotency-Key"),
            new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
    exchange.getResponseHeaders().set("Location", url + "elsewhere");
    exchange.getResponseHeaders().set("Retry-After", retryAfter);
    exchange.getResponseHeaders().set("Content-Type", contentType);
    if (status == STALL_IN_THE_BODY) {
      exchange.sendResponseHeaders(200, 100);
      exchange.getResponseBody().flush();
      return;
    }
    if (status != HANG_UP) {
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
    exchange.close();
  }

  @AfterEach
  void stop() {
    sender.close();
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"utf8x", "'utf-8'", "utf 8", "?"})
  void aCharsetThatDoesNotExistHidesNeitherStatusNorAnswer(String charset) {
    contentType = "application/json; charset=" + charset;

    assertThat(sender.attempt(Verb.SEND, "p", PAYLOAD)).isEqualTo(Outcome.done(body));
  }

  @Test
  void requestsFollowTheContractAndAReferenceNeverReachesTheAddress() {
    sender.attempt(Verb.SEND, "../x", PAYLOAD);
    sender.attempt(Verb.VOID, "p", PAYLOAD, "k0");
    sender.attempt(Verb.LOOK_UP, "p", PAYLOAD);

    assertThat(requests)
        .containsExactly(
            """
            POST /v1/thing Bearer s3 k1 {"reference":"../x","payload":{"postage":1.10},"amends":[]}\
            """,
            """
            POST /v1/thing/k0/void Bearer s3 k1 \
            {"reference":"p","payload":{"postage":1.10},"amends":["k0"]}\
            """,
            "GET /v1/thing/k1 Bearer s3 null ");
  }

  @ParameterizedTest
  @CsvSource({
    "SEND, 201, DONE",
    "SEND, 202, PENDING",
    "SEND, 422, REFUSED",
    "SEND, 401, NOT_SENT",
    "SEND, 404, NOT_SENT",
    "SEND, 429, NOT_SENT",
    "SEND, 409, UNKNOWN",
    "SEND, 503, UNKNOWN",
    "SEND, 307, UNKNOWN",
    "SEND, 0, UNKNOWN",
    "LOOK_UP, 404, NOT_FOUND",
    "LOOK_UP, 410, NOT_FOUND",
    "LOOK_UP, 400, NOT_SENT",
  })
  void eachAnswerHasOneMeaningAndNoRequestIsRepeated(Verb verb, int code, Outcome.Kind expected) {
    // The first request leaves a kept-alive connection, where libraries are keenest to retry.
    sender.attempt(Verb.SEND, "p", PAYLOAD);
    status = code;

    assertThat(sender.attempt(verb, "p", PAYLOAD).kind()).isEqualTo(expected);
    assertThat(requests).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "7, 7",
    "'Tue, 01 Jan 2030 00:01:00 GMT', 60",
    "'Tuesday, 01-Jan-30 00:01:00 GMT', 60",
    "Tue Jan  1 00:01:00 2030, 60",
    "2.0, 2",
    "999999999999999999, 86400",
    "-1, 0"
  })
  void retryAfterIsSecondsOrADate(String header, long seconds) {
    status = 429;
    retryAfter = header;

    assertThat(sender.attempt(Verb.SEND, "p", PAYLOAD).retryAfterMicros())
        .isEqualTo(seconds * 1_000_000);
  }

  @Test
  void theStatusCountsThoughItsBodyIsHugeOrNeverEnds() {
    body = "x".repeat(Limits.INPUT_CHARS);
    assertThat(sender.attempt(Verb.SEND, "p", PAYLOAD)).isEqualTo(Outcome.done(""));
    status = 429;
    assertThat(sender.attempt(Verb.SEND, "p", PAYLOAD).kind()).isEqualTo(Outcome.Kind.NOT_SENT);
    status = STALL_IN_THE_BODY;
    try (var hasty = new Sender(new ConnectorConfig.Http(URI.create(url), null, 2))) {
      assertThat(hasty.attempt(Verb.SEND, "p", PAYLOAD)).isEqualTo(Outcome.cutShort());
    }
  }

  @Test
  void nothingLeavesWithoutAServerOrTime() throws IOException {
    URI nowhere = URI.create("http://127.0.0.1:" + Ports.reserve());
    try (var down = new Sender(ConnectorConfig.Http.of(nowhere))) {
      assertThat(down.attempt(Verb.SEND, "p", PAYLOAD).kind()).isEqualTo(Outcome.Kind.NOT_SENT);
    }
    assertThat(sender.late().attempt(Verb.SEND, "p", PAYLOAD).kind())
        .isEqualTo(Outcome.Kind.NOT_STARTED);
    assertThat(requests).isEmpty();
  }

  @Test
  void aTokenIsSentWithoutItsLineBreak_andIsInNoMessage() {
    var config = new ConnectorConfig.Http(URI.create(url), "SECRET", 20);
    status = 401;
    body = "Who is hunter2?";
    try (var fromAFile = new Sender(config, "hunter2\r\n")) {
      assertThat(fromAFile.attempt(Attempt.Verb.SEND, "r", PAYLOAD))
          .isEqualTo(Outcome.notSent("HTTP 401 Who is [secret]?", 0));
    }
    assertThat(requests).singleElement().asString().contains(" Bearer hunter2 k1 ");

    for (String unfit : List.of("hunter2\nmore", "hunter2€", "\n")) {
      assertThatThrownBy(() -> new Sender(config, unfit))
          .hasMessageContaining("SECRET")
          .hasMessageNotContaining("hunter2");
    }
  }

  @Test
  void aCompressedAnswerIsRead() {
    server.removeContext("/");
    server.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().set("Content-Encoding", "gzip");
          exchange.sendResponseHeaders(200, 0);
          try (var out = new GZIPOutputStream(exchange.getResponseBody())) {
            out.write(body.getBytes(UTF_8));
          }
        });

    assertThat(sender.attempt(Verb.SEND, "p", PAYLOAD)).isEqualTo(Outcome.done(body));
  }
}
