package dev.unpick.cli;

import static dev.unpick.client.UnpickClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.RefusedException;
import dev.unpick.client.Request;
import dev.unpick.client.Session;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.model.Json;
import dev.unpick.sdk.Endpoint;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * One piece of work in the service {@code shop}. Each step gives its action, or else its problem.
 */
interface Worker extends AutoCloseable {
  record Of(String item) {}

  void read(String item) throws Exception;

  String call(String handler, String item) throws Exception;

  String insert(String item) throws Exception;

  @Override
  default void close() throws IOException {}

  static Endpoint<Of> endpoint(String handler) {
    return new Endpoint<>("shop", handler, Of.class, "item");
  }

  record InJava(Session session) implements Worker {
    @Override
    public void read(String item) {
      await(session.get(Request.get("shop", "items", item)));
    }

    @Override
    public String call(String handler, String item) {
      return write(Request.invoke(endpoint(handler), new Of(item)));
    }

    @Override
    public String insert(String item) {
      return write(Request.insert("shop", "items", item, Json.MAPPER.createObjectNode()));
    }

    private String write(Request.Write write) {
      try {
        return await(session.write(write)).action().toString();
      } catch (RefusedException e) {
        return ProblemDetails.slug(e.problem());
      }
    }
  }

  record InPython(Process process) implements Worker {
    static InPython start(URI node, String token) throws IOException {
      var builder =
          new ProcessBuilder("python3", "-B", "src/test/resources/session.py", node.toString());
      builder.environment().put("PYTHONPATH", "../clients/python");
      Process process = builder.redirectErrorStream(true).start();
      process.outputWriter(UTF_8).write(token + "\n");
      return new InPython(process);
    }

    @Override
    public void read(String item) throws IOException {
      String outcome = ask("get", "shop", "items", item);
      if (!outcome.isEmpty()) {
        throw new IOException(outcome);
      }
    }

    @Override
    public String call(String handler, String item) throws IOException {
      return ask("invoke", "shop", handler, new Of(item));
    }

    @Override
    public String insert(String item) throws IOException {
      return ask("insert", "shop", "items", item, Map.of());
    }

    private String ask(Object... step) throws IOException {
      process.outputWriter(UTF_8).append(Json.write(List.of(step))).append('\n').flush();
      return process.inputReader(UTF_8).readLine();
    }

    @Override
    public void close() {
      process.destroy();
    }
  }

  record OverMcp(HttpClient http, URI node, String token) implements Worker {
    @Override
    public void read(String item) throws Exception {
      tool("shop-get", Map.of("table", "items", "key", item)).required("receipt");
    }

    @Override
    public String call(String handler, String item) throws Exception {
      var input = new Of(item);
      JsonNode result =
          tool(
              "shop-call-" + handler,
              handler.matches("credit|buy.*|sell.*")
                  ? Map.of("input", input, "idempotencyKey", UUID.randomUUID())
                  : Map.of("input", input));
      return outcome(result);
    }

    @Override
    public String insert(String item) throws Exception {
      return outcome(
          tool(
              "shop-edit",
              Map.of(
                  "op",
                  "insert",
                  "table",
                  "items",
                  "key",
                  item,
                  "idempotencyKey",
                  UUID.randomUUID())));
    }

    private static String outcome(JsonNode result) {
      return result.has("type")
          ? result.get("type").asText().replaceFirst(".*:", "")
          : result.required("action").asText();
    }

    private JsonNode tool(String name, Map<String, Object> arguments) throws Exception {
      Map<String, Object> call = Map.of("name", name, "arguments", arguments);
      String body =
          Json.write(Map.of("jsonrpc", "2.0", "id", 1, "method", "tools/call", "params", call));
      HttpRequest request =
          HttpRequest.newBuilder(node.resolve("/mcp"))
              .header("Authorization", "Bearer " + token)
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();
      JsonNode result;
      do {
        String answer = http.send(request, HttpResponse.BodyHandlers.ofString()).body();
        String text =
            Json.read(answer, JsonNode.class).requiredAt("/result/content/0/text").asText();
        result = Json.read(text, JsonNode.class);
      } while (result.path("retryable").asBoolean());
      return result;
    }
  }

  record OnTheCommandLine(Path cluster, String principal) implements Worker {
    @Override
    public void read(String item) {
      run("get", "shop.items", item).json().required("receipt");
    }

    @Override
    public String call(String handler, String item) {
      return outcome(run("call", "shop." + handler, Json.write(new Of(item))));
    }

    @Override
    public String insert(String item) {
      return outcome(run("edit", "shop.items", item, "--insert", "price=1"));
    }

    private static String outcome(CafeCluster.Ran ran) {
      return ran.exitCode() == 0
          ? ran.json().required("action").asText()
          : (ran.err() + ran.out()).replaceFirst("(?s).*(stale-receipt|rejected).*", "$1");
    }

    private CafeCluster.Ran run(String... words) {
      var options = Stream.of("--json", "--as=" + principal, "--cluster=" + cluster);
      return CafeCluster.run(
          cluster, Stream.concat(Stream.of(words), options).toArray(String[]::new));
    }
  }
}
