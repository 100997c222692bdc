package dev.unpick.lab.attach;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.unpick.model.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** The card provider and the mail gateway of {@link Billing}. They act once for each key. */
final class Receivers implements AutoCloseable {
  private static final int BACKLOG = 1024;

  private final HttpServer server;
  private final Map<String, JsonNode> byKey = new ConcurrentHashMap<>();

  Receivers() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), BACKLOG);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::serve);
    server.start();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      var body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      byKey.putIfAbsent(
          exchange.getRequestHeaders().getFirst("Idempotency-Key"),
          Json.read(body, JsonNode.class));
      exchange.sendResponseHeaders(204, -1);
    }
  }

  String connectors() {
    return "connectors:\n  cards: {type: http, url: \"%1$s\"}\n  mail: {type: http, url: \"%1$s\"}\n"
        .formatted("http://127.0.0.1:" + server.getAddress().getPort());
  }

  long invoices() {
    return mails("Invoice").count();
  }

  /** By customer. */
  Map<String, Long> corrections() {
    return mails(Billing.CORRECTION).collect(groupingBy(Receivers::customer, counting()));
  }

  /** By customer, in pence. */
  Map<String, Long> paid() {
    return byKey.values().stream()
        .filter(it -> it.path("payload").has("pence"))
        .collect(
            groupingBy(Receivers::customer, summingLong(it -> it.at("/payload/pence").asLong())));
  }

  private Stream<JsonNode> mails(String subject) {
    return byKey.values().stream().filter(it -> it.at("/payload/subject").asText().equals(subject));
  }

  private static String customer(JsonNode request) {
    return request.path("reference").asText();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
