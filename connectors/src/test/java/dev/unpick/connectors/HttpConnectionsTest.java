package dev.unpick.connectors;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Outcome;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Receivers that close, hang up or hang, played on plain sockets. */
class HttpConnectionsTest {
  private interface Play {
    void on(Socket socket) throws IOException;
  }

  private final ServerSocket listener = new ServerSocket(0, 500, InetAddress.getLoopbackAddress());

  HttpConnectionsTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    listener.close();
  }

  private ConnectorConfig.Http serve(String scheme, int timeoutSeconds, Play play) {
    Thread.startVirtualThread(() -> accept(play));
    return new ConnectorConfig.Http(
        URI.create(scheme + "://127.0.0.1:" + listener.getLocalPort()), null, timeoutSeconds);
  }

  private void accept(Play play) {
    try (Socket socket = listener.accept()) {
      Thread.startVirtualThread(() -> accept(play));
      play.on(socket);
    } catch (IOException _) {
      // The test has ended, or the sender has hung up.
    }
  }

  /** The head of a request without a body, or empty if the sender has hung up. */
  private static String head(Socket socket) throws IOException {
    var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    var head = new StringBuilder();
    for (String line; (line = in.readLine()) != null && !line.isEmpty(); ) {
      head.append(line);
    }
    return head.toString();
  }

  private static void answer(Socket socket, String version) throws IOException {
    socket
        .getOutputStream()
        .write((version + " 200 OK\r\nContent-Length: 2\r\n\r\n{}").getBytes(US_ASCII));
  }

  private int connectionsForThreeRequests(String version) {
    var connections = new AtomicInteger();
    Play play =
        socket -> {
          connections.incrementAndGet();
          while (!head(socket).isEmpty()) {
            answer(socket, version);
          }
        };
    try (var sender = new Sender(serve("http", 20, play))) {
      for (int i = 0; i < 3; i++) {
        assertThat(sender.attempt(Attempt.Verb.LOOK_UP, "p", "")).isEqualTo(Outcome.done("{}"));
      }
    }
    return connections.get();
  }

  @Test
  void aConnectionThatWasAnsweredInHttp10IsNotUsedAgain() {
    assertThat(connectionsForThreeRequests("HTTP/1.0")).isEqualTo(3);
  }

  @Test
  void aConnectionThatWasAnsweredInHttp11IsUsedAgain() {
    assertThat(connectionsForThreeRequests("HTTP/1.1")).isLessThan(3);
  }

  @Test
  void aHandshakeThatBreaksOffMeansThatNoRequestLeft() {
    try (var sender = new Sender(serve("https", 20, socket -> socket.getInputStream().read()))) {
      assertThat(sender.attempt(Attempt.Verb.SEND, "p", "").kind())
          .isEqualTo(Outcome.Kind.NOT_SENT);
    }
  }

  @Test
  void silenceAfterTheRequestIsUnknown() {
    try (var sender =
        new Sender(serve("http", 2, socket -> socket.getInputStream().readAllBytes()))) {
      assertThat(sender.attempt(Attempt.Verb.SEND, "p", ""))
          .isEqualTo(Outcome.unknown("No answer came within 2 s"));
    }
  }

  @Test
  void requestsThatHangHoldUpNoOtherKind_andRetriesNoFirstAttempt() throws Exception {
    var hanging = new Semaphore(0);
    Play play =
        socket -> {
          if (head(socket).contains("/bad ")) {
            hanging.release();
            socket.getInputStream().readAllBytes();
          } else {
            answer(socket, "HTTP/1.0");
          }
        };
    try (var connectors =
        Connectors.open(
            Map.of("out", serve("http", 60, play)), Map.of(), InstantSource.fixed(Sender.NOW))) {
      for (int i = 0; i < 100; i++) {
        connectors.dispatch(lookUp("pay", "bad", 1), _ -> {});
        connectors.dispatch(lookUp("label", "bad", 2), _ -> {});
      }
      assertThat(hanging.tryAcquire(64, 30, TimeUnit.SECONDS)).isTrue();

      var outcome = new CompletableFuture<Outcome>();
      connectors.dispatch(lookUp("label", "good", 1), report -> outcome.complete(report.outcome()));
      assertThat(outcome.get(20, TimeUnit.SECONDS)).isEqualTo(Outcome.done("{}"));
    }
  }

  @Test
  void aLiveChargeDoesNotWaitBehindAllOfARepairsVoids() throws Exception {
    var arrived = new LinkedBlockingQueue<String>();
    var mayAnswer = new Semaphore(0);
    Play play =
        socket -> {
          arrived.add(head(socket));
          mayAnswer.acquireUninterruptibly();
        };
    try (var connectors =
        Connectors.open(
            Map.of("out", serve("http", 60, play)), Map.of(), InstantSource.fixed(Sender.NOW))) {
      for (int i = 0; i < 1000; i++) {
        connectors.dispatch(attempt(Attempt.Verb.VOID, "pay", "void" + i, 1), _ -> {});
      }
      var before = new ArrayList<String>();
      while (before.size() < 64) { // No place is kept free.
        before.add(arrived.take());
      }
      connectors.dispatch(attempt(Attempt.Verb.SEND, "pay", "today", 1), _ -> {});
      while (!before.getLast().contains("today")) {
        mayAnswer.release();
        before.add(arrived.take());
      }
      mayAnswer.release(1001);

      assertThat(before).hasSizeLessThan(200);
    }
  }

  private static Attempt lookUp(String kind, String key, int number) {
    return attempt(Attempt.Verb.LOOK_UP, kind, key, number);
  }

  private static Attempt attempt(Attempt.Verb verb, String kind, String key, int number) {
    return new Attempt(
        EffectId.parse("1-5:it"),
        number,
        verb,
        new Attempt.Outside("out"),
        kind,
        key,
        "ann",
        "{}",
        verb == Attempt.Verb.VOID ? List.of("sent") : List.of(),
        Sender.NOW.plusSeconds(60).toEpochMilli() * 1000,
        number > 1
            ? Attempt.Turn.RETRY
            : verb == Attempt.Verb.VOID ? Attempt.Turn.REPAIR : Attempt.Turn.LIVE);
  }
}
