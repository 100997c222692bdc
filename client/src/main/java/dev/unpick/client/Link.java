package dev.unpick.client;

import dev.unpick.client.wire.HttpClients;
import dev.unpick.model.Json;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.impl.ConnectionBase;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One I/O thread and the connections that belong to it. */
final class Link {
  private static final int CONNECTIONS_PER_NODE = 512;
  private static final int CONNECT_MILLIS = 2000;

  private final ContextInternal context;
  private final HttpClient http;
  private final Map<URI, NodeLink> nodes = new HashMap<>();

  record Answer(int status, Buffer body) {}

  /** Vert.x deals its threads out in turn, also to HTTP clients, so the contexts go first. */
  static List<Link> onEachThread(Vertx vertx, int threads, @Nullable Path authority) {
    List<ContextInternal> contexts =
        Stream.generate(((VertxInternal) vertx)::createEventLoopContext).limit(threads).toList();
    return contexts.stream().map(context -> new Link(vertx, context, authority)).toList();
  }

  private Link(Vertx vertx, ContextInternal context, @Nullable Path authority) {
    this.context = context;
    http =
        HttpClients.create(
            vertx,
            new HttpClientOptions().setConnectTimeout(CONNECT_MILLIS).setMaxChunkSize(1 << 20),
            new PoolOptions().setHttp1MaxSize(CONNECTIONS_PER_NODE),
            authority);
  }

  /** Call it on this link's thread. */
  NodeLink to(URI node) {
    return nodes.computeIfAbsent(node, _ -> new NodeLink(this, node));
  }

  void run(Runnable task) {
    context.runOnContext(_ -> task.run());
  }

  /** Call it on this link's thread, where the task then runs too. */
  void later(long millis, Runnable task) {
    afterNanos(TimeUnit.MILLISECONDS.toNanos(Math.max(1, millis)), task);
  }

  void afterNanos(long nanos, Runnable task) {
    // Not one of Vert.x's timers, which cost several times as much for being cancellable.
    var _ =
        context
            .nettyEventLoop()
            .schedule(() -> context.dispatch(task), nanos, TimeUnit.NANOSECONDS);
  }

  /** Vert.x's own limit on silence ends with an answer's headers, so the whole is timed here. */
  Future<Answer> probe(URI node, String path, long millis) {
    // A client that has just been closed throws, which Vert.x would print.
    return Future.succeededFuture()
        .compose(_ -> open(node, HttpMethod.GET, path, millis))
        .compose(
            request ->
                exchange(request, null)
                    .timeout(millis, TimeUnit.MILLISECONDS)
                    .onFailure(_ -> request.reset()));
  }

  Future<HttpClientRequest> open(URI node, HttpMethod method, String path, long connectMillis) {
    boolean secure = "https".equals(node.getScheme());
    return http.request(
            new RequestOptions()
                .setMethod(method)
                .setSsl(secure)
                .setHost(node.getHost())
                .setPort(node.getPort() >= 0 ? node.getPort() : secure ? 443 : 80)
                .setURI(path)
                .setConnectTimeout(connectMillis))
        // The response's future has the failure, so it need not be logged.
        .map(request -> request.exceptionHandler(_ -> {}));
  }

  static Future<Answer> exchange(HttpClientRequest request, @Nullable String body) {
    return (body == null ? request.send() : request.send(Json.escapeSurrogates(body)))
        .compose(
            response -> response.body().map(bytes -> new Answer(response.statusCode(), bytes)));
  }

  /**
   * Ends a request that still has its connection. A reset alone waits until the body is written,
   * and so keeps it in memory for as long as the node is frozen or cut off.
   */
  static void drop(HttpClientRequest request) {
    request.reset();
    var _ = ((ConnectionBase) request.connection()).channelHandlerContext().close();
  }
}
