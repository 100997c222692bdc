package dev.unpick.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.client.wire.HttpClients;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.concurrent.TimeoutException;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Where Vert.x's defaults would not do. The node is a bare socket, named in a hosts file. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LinkTest {
  private final ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
  private final URI node = URI.create("http://node.test:" + server.getLocalPort());
  private final Path hosts;
  private final Vertx vertx;
  private final Link link;

  LinkTest(@TempDir Path folder) throws IOException {
    hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1 node.test\n");
    VertxOptions options = HttpClients.vertxOptions(1);
    options.getAddressResolverOptions().setHostsPath(hosts.toString());
    vertx = Vertx.vertx(options);
    link = Link.onEachThread(vertx, 1, null).getFirst();
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
    vertx.close().await();
  }

  @Test
  void onlyAFewConnectionsToANodeAreOpenedAtATime() {
    var begun = new ArrayList<Promise<Void>>();
    NodeLink toNode = new NodeLink(link, node);
    for (int flight = 0; flight < 100; flight++) {
      toNode.connectInTurn(
          () -> {
            begun.add(Promise.promise());
            return begun.getLast().future();
          });
    }

    for (int ended = 0; ended < 100; ended++) {
      assertThat(begun).hasSize(Math.min(100, ended + NodeLink.MAX_CONNECTING));
      begun
          .get(ended)
          .handle(ended % 2 == 0 ? Future.succeededFuture() : Future.failedFuture("refused"));
    }
  }

  @Test
  void aNodeIsFoundAtItsNewAddress() throws IOException {
    link.open(node, HttpMethod.GET, "/", 0).await().connection().close().await();
    server.close();

    try (var moved = new ServerSocket(node.getPort(), 1, InetAddress.ofLiteral("127.0.0.2"))) {
      // It is read at any moment, so it is replaced whole.
      Path next = Files.writeString(hosts.resolveSibling("next"), "127.0.0.2 node.test\n");
      Files.move(next, hosts, StandardCopyOption.ATOMIC_MOVE);
      HttpClientRequest request;
      do {
        request = link.open(node, HttpMethod.GET, "/", 0).otherwiseEmpty().await();
      } while (request == null);

      assertThat(request.connection().remoteAddress().hostAddress())
          .isEqualTo(moved.getInetAddress().getHostAddress());
    }
  }

  @Test
  void aProbeEndsThoughItsAnswerStopsAfterTheHeaders() throws IOException {
    Future<Link.Answer> answer = link.probe(node, "/", 1000);

    try (Socket socket = server.accept()) {
      assertThat(socket.getInputStream().read()).isEqualTo('G');
      socket
          .getOutputStream()
          .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n".getBytes(US_ASCII));

      assertThatThrownBy(answer::await).isInstanceOf(TimeoutException.class);
    }
  }

  @Test
  void aProbeThatFallsDueAsTheClientClosesFailsWithoutThrowing() {
    vertx.close().await();

    assertThat(link.probe(node, "/", 1000).failed()).isTrue();
  }

  @Test
  void aDroppedBodyDoesNotWaitForAFrozenNode() throws IOException {
    int moreThanSocketsHold = 48 << 20;
    HttpClientRequest request = link.open(node, HttpMethod.POST, "/", 0).await();

    try (Socket socket = server.accept()) {
      Future<Void> written = request.end(Buffer.buffer(new byte[moreThanSocketsHold]));
      assertThat(socket.getInputStream().read()).isEqualTo('P');
      Link.drop(request);

      assertThatThrownBy(written::await).isNotInstanceOf(InterruptedException.class);
      assertThat(socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
          .isLessThan(moreThanSocketsHold);
    }
  }

  @Test
  void aNodeThatDiesFailsItsRequestAndPrintsNothing() throws IOException {
    var printed = new ByteArrayOutputStream();
    var handler = new StreamHandler(printed, new SimpleFormatter());
    Logger log = Logger.getLogger("io.vertx");
    log.addHandler(handler);
    try {
      HttpClientRequest request = link.open(node, HttpMethod.POST, "/", 0).await();
      try (Socket socket = server.accept()) {
        request.setChunked(true).write("half a body").await();
        socket.setSoLinger(true, 0);
      }

      assertThatThrownBy(request.response()::await).isInstanceOf(IOException.class);
      vertx.close().await();
      handler.flush();
      assertThat(printed.toString(US_ASCII)).isEmpty();
    } finally {
      log.removeHandler(handler);
    }
  }
}
