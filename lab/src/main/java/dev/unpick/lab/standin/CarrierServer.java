package dev.unpick.lab.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt.Verb;
import dev.unpick.model.api.Outcome;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A {@link Carrier} behind the HTTP contract of docs/reference/outside-effects.md, on loopback. */
final class CarrierServer implements AutoCloseable {
  private static final int BACKLOG = 4096;

  static {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxIdleConnections", Integer.toString(BACKLOG));
  }

  private record Body(String reference, JsonNode payload, @Nullable List<String> amends) {}

  private final Carrier carrier;
  private final Quirks quirks;
  private final HttpServer server;
  private final AtomicLong requests = new AtomicLong();

  CarrierServer(InetAddress address, int port, Carrier carrier, Quirks quirks) throws IOException {
    this.carrier = carrier;
    this.quirks = quirks;
    server = HttpServer.create(new InetSocketAddress(address, port), BACKLOG);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::serve);
    server.start();
  }

  int port() {
    return server.getAddress().getPort();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      Received request;
      try {
        request = parse(exchange);
      } catch (IllegalArgumentException e) {
        reply(exchange, 400, String.valueOf(e.getMessage()), 0);
        return;
      }
      long number = requests.getAndIncrement();
      if (quirks.isBusy(number)) {
        reply(exchange, 429, "Too many requests", 1);
        return;
      }
      Outcome outcome = carrier.handle(request);
      if (!quirks.losesReply(number)) {
        reply(exchange, status(outcome), outcome.text(), outcome.retryAfterMicros());
      }
    }
  }

  private static int status(Outcome outcome) {
    return switch (outcome.kind()) {
      case DONE -> 200;
      case PENDING -> 202;
      case NOT_FOUND -> 404;
      case CUT_SHORT -> 200;
      case REFUSED -> 422;
      case NOT_SENT, NOT_STARTED -> 429;
      case UNKNOWN -> 500;
    };
  }

  private static Received parse(HttpExchange exchange) throws IOException {
    String[] path = exchange.getRequestURI().getPath().split("/", -1);
    long now = System.currentTimeMillis() * 1000;
    if (exchange.getRequestMethod().equals("GET") && path.length == 3) {
      return new Received(now, Verb.LOOK_UP, path[1], path[2], "", "", List.of());
    }
    String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
    boolean isVoid = path.length == 4 && path[3].equals("void");
    if (key == null || (path.length != 2 && !isVoid)) {
      throw new IllegalArgumentException("Expected POST /KIND[/KEY/void] with an Idempotency-Key");
    }
    Body body = Json.read(new String(exchange.getRequestBody().readAllBytes(), UTF_8), Body.class);
    List<String> amends = body.amends() == null ? List.of() : body.amends();
    return new Received(
        now,
        isVoid ? Verb.VOID : Verb.SEND,
        path[1],
        key,
        body.reference(),
        Json.write(body.payload()),
        isVoid ? List.of(path[2]) : amends);
  }

  private static void reply(HttpExchange exchange, int status, String text, long waitMicros)
      throws IOException {
    if (waitMicros > 0) {
      exchange.getResponseHeaders().set("Retry-After", "" + Math.ceilDiv(waitMicros, 1_000_000));
    }
    byte[] body = text.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
