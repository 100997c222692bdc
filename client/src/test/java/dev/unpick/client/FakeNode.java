package dev.unpick.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.unpick.client.wire.Batches;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.client.wire.Topology;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A node that misbehaves as a test tells it to. */
final class FakeNode implements AutoCloseable {
  /** It has the same standing in each. */
  static final int GROUPS = 1000;

  static final String SAVED = "\"action\":\"1-1\"";

  /** Leaves the request unanswered, and its connection open. */
  static final String SILENCE = "silence";

  static final String HANG_UP = "hang up";

  final BlockingQueue<JsonNode> received = new LinkedBlockingQueue<>();
  volatile Topology topology = new Topology(Map.of(), List.of());
  volatile Topology.Standing standing = Topology.Standing.LEADER;
  volatile Function<JsonNode, String> answer = _ -> SAVED;
  volatile boolean frozen;

  /** As a proxy does that has lost its route to the node. */
  volatile boolean notFound;

  /** Refuses what is posted as a whole, as for an order. */
  volatile boolean revoked;

  /** As a proxy does that passes a request on only once it has all of it. */
  volatile boolean holdsStreams;

  /** The connections that are open have stopped carrying anything. New ones work. */
  final AtomicInteger stuckStreams = new AtomicInteger();

  final AtomicInteger probes = new AtomicInteger();
  final AtomicInteger streams = new AtomicInteger();
  final AtomicInteger streamed = new AtomicInteger();

  private final HttpServer server;

  FakeNode() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), GROUPS);
    server.createContext("/", this::serve);
    server.createContext(Batches.STREAM_PATH, this::stream);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  static String refusal(Problem problem) {
    return refusal(Reply.refuse(problem, "As told"));
  }

  static String refusal(Reply.Refused refusal) {
    return "\"problem\":" + Json.write(ProblemDetails.of(refusal));
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private void serve(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    List<JsonNode> requests =
        new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)
            .lines()
            .map(line -> Json.read(line, JsonNode.class))
            .toList();
    received.addAll(requests);
    probes.addAndGet(path.startsWith("/health/groups") ? 1 : 0);
    if (frozen) {
      return;
    }
    if (notFound && exchange.getRequestMethod().equals("POST")) {
      exchange.sendResponseHeaders(404, -1);
      return;
    }
    if (revoked && exchange.getRequestMethod().equals("POST")) {
      exchange.sendResponseHeaders(403, 0);
      send(exchange, Json.write(ProblemDetails.of(Reply.refuse(Problem.REVOKED, "As told"))));
      exchange.close();
      return;
    }
    exchange.sendResponseHeaders(200, 0);
    if (!path.equals("/v1/batch")) {
      send(
          exchange,
          Json.write(
              switch (path) {
                case "/v1/routes" -> topology;
                case "/health/groups" ->
                    new Topology.Standings(
                        groupsIf(Topology.Standing.LEADER), groupsIf(Topology.Standing.FOLLOWER));
                default -> new Topology.Probe(standing);
              }));
    }
    boolean complete = true;
    for (int index = requests.size() - 1; index >= 0; index--) {
      String members = answer.apply(requests.get(index));
      complete &= !members.equals(SILENCE);
      if (members.equals(HANG_UP)) {
        throw new IOException("Hanging up");
      } else if (!members.equals(SILENCE)) {
        send(exchange, "{\"index\":" + index + ",");
        send(exchange, members + "}\n");
      }
    }
    if (complete) {
      exchange.close();
    }
  }

  private void stream(HttpExchange exchange) throws IOException {
    int number = streams.incrementAndGet();
    var lines =
        new BufferedReader(
            new InputStreamReader(exchange.getRequestBody(), StandardCharsets.UTF_8));
    if (holdsStreams) {
      return;
    }
    exchange.sendResponseHeaders(200, 0);
    send(exchange, lines.readLine() + "\n");
    int index = 0;
    for (String line; (line = lines.readLine()) != null; index++) {
      JsonNode request = Json.read(line, JsonNode.class);
      streamed.incrementAndGet();
      received.add(request);
      String members = frozen || number <= stuckStreams.get() ? SILENCE : answer.apply(request);
      if (members.equals(HANG_UP)) {
        throw new IOException("Hanging up");
      } else if (!members.equals(SILENCE)) {
        send(exchange, "{\"index\":" + index + ",");
        send(exchange, members + "}\n");
      }
    }
  }

  private static void send(HttpExchange exchange, String text) throws IOException {
    exchange.getResponseBody().write(text.getBytes(StandardCharsets.UTF_8));
    exchange.getResponseBody().flush();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private Set<Integer> groupsIf(Topology.Standing wanted) {
    return standing == wanted
        ? IntStream.range(0, GROUPS).boxed().collect(Collectors.toSet())
        : Set.of();
  }
}
