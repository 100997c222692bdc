package dev.unpick.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.client.wire.Webhooks;
import dev.unpick.node.auth.Role;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class WebhookTest {
  private final BlockingQueue<Delivery> received = new LinkedBlockingQueue<>();
  private volatile int status = 503;

  private record Delivery(Headers headers, String body, int status) {
    String header(String name) {
      return headers.getFirst("webhook-" + name);
    }

    /** As the specification has it, and not by the library that signs. */
    String signatureBy(String secret) throws GeneralSecurityException {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(
          new SecretKeySpec(
              Base64.getDecoder().decode(secret.substring("whsec_".length())), "HmacSHA256"));
      String signed = header("id") + "." + header("timestamp") + "." + body;
      return "v1," + Base64.getEncoder().encodeToString(mac.doFinal(signed.getBytes(UTF_8)));
    }
  }

  @Test
  void aRefusedEventIsSentAgainByTheNextLeader_withItsIdAndASignature(@TempDir Path folder)
      throws Exception {
    HttpServer receiver = listen();
    try (var shop = new ShopCluster(folder, 3, "").start();
        UnpickClient client = shop.client()) {
      String token = shop.token("olga", Role.OPERATOR);
      Operator operator = client.operator(token);
      String url = "http://127.0.0.1:" + receiver.getAddress().getPort() + "/hook?key=hidden";
      String secret =
          operator.addWebhook(new Webhooks.Add("pager", url, null, "a test")).join().secret();
      operator.revoke(new Orders.Revoke(List.of(Orders.Target.of("bot")), "Größe ✓", false)).join();
      Delivery first = received.take();

      shop.stop(leaderOfTheCoordinator(operator));
      status = 204;
      Delivery taken;
      do {
        taken = received.take();
      } while (taken.status != 204);

      assertThat(taken.body).isEqualTo(first.body).contains("\"type\":\"plan.ready\"", "Größe ✓");
      assertThat(taken.header("id")).isEqualTo(first.header("id"));
      assertThat(taken.header("signature")).isEqualTo(taken.signatureBy(secret));
      Webhooks.Summary listed;
      do {
        listed = operator.webhooks().join().webhooks().getFirst();
      } while (listed.waiting() > 0);
      assertThat(listed.delivered()).isOne();
      assertThat(listed.toString()).doesNotContain("hidden", secret, "HTTP");
    } finally {
      receiver.stop(0);
    }
  }

  private static String leaderOfTheCoordinator(Operator operator) {
    return Stream.generate(() -> operator.status().join().groups().getFirst())
        .flatMap(group -> Stream.ofNullable(group.leader()))
        .findFirst()
        .orElseThrow();
  }

  private HttpServer listen() throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), Ports.reserve()), 0);
    server.createContext(
        "/hook",
        exchange -> {
          try (exchange) {
            var delivery =
                new Delivery(
                    exchange.getRequestHeaders(),
                    new String(exchange.getRequestBody().readAllBytes(), UTF_8),
                    status);
            exchange.sendResponseHeaders(delivery.status, -1);
            received.add(delivery);
          }
        });
    server.start();
    return server;
  }
}
