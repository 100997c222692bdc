package dev.unpick.node.signon;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class OidcProviderTest {
  @Test
  void aProviderThatFailsIsAskedLessAndLessOften() throws Exception {
    var asked = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            asked.incrementAndGet();
            exchange.sendResponseHeaders(503, -1);
          }
        });
    server.start();
    try (var provider = new OidcProvider("http://127.0.0.1:" + server.getAddress().getPort())) {
      provider.start();
      Thread.sleep(Duration.ofSeconds(12));
    } finally {
      server.stop(0);
    }

    assertThat(asked.get()).isBetween(1, 6);
  }
}
