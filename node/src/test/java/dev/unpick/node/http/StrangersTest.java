package dev.unpick.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.wire.HttpClients;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StrangersTest {
  private final Vertx vertx = Vertx.builder().withTransport(new Strangers(2)).build();
  private final int port =
      vertx
          .createHttpServer()
          .requestHandler(
              request -> {
                Strangers.showedToken(request);
                var _ = request.response().end();
              })
          .listen(0, "127.0.0.1")
          .await()
          .actualPort();

  @AfterEach
  void stop() {
    HttpClients.close(vertx);
  }

  @Test
  void theOldestWithoutATokenMakesRoom() throws IOException {
    try (Socket known = connect()) {
      assertServed(known);
      try (Socket oldest = connect();
          Socket next = connect();
          Socket newest = connect()) {
        assertThat(oldest.getInputStream().read()).isEqualTo(-1);
        assertServed(known);
        assertServed(next);
        assertServed(newest);
      }
    }
  }

  private Socket connect() throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(30_000);
    return socket;
  }

  private static void assertServed(Socket socket) throws IOException {
    String answer = "HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n";
    socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
    assertThat(socket.getInputStream().readNBytes(answer.length()))
        .asString(UTF_8)
        .isEqualTo(answer);
  }
}
