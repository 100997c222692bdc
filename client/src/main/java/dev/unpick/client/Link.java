package dev.unpick.client;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.PemTrustOptions;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** One I/O thread and the connections that belong to it. */
final class Link {
  private static final int CONNECTIONS_PER_NODE = 512;
  private static final int CONNECT_MILLIS = 2000;

  private final Context context;
  private final HttpClient http;

  record Answer(int status, Buffer body) {}

  Link(Vertx vertx, @Nullable Path authority) {
    context = ((VertxInternal) vertx).createEventLoopContext();
    var options =
        new HttpClientOptions().setConnectTimeout(CONNECT_MILLIS).setMaxChunkSize(1 << 20);
    if (authority != null) {
      options.setTrustOptions(new PemTrustOptions().addCertPath(authority.toString()));
    }
    http = vertx.createHttpClient(options, new PoolOptions().setHttp1MaxSize(CONNECTIONS_PER_NODE));
  }

  void run(Runnable task) {
    context.runOnContext(_ -> task.run());
  }

  /** Call it on this link's thread, where the task then runs too. */
  void later(long millis, Runnable task) {
    context.owner().setTimer(Math.max(1, millis), _ -> task.run());
  }

  Future<HttpClientRequest> open(URI node, HttpMethod method, String path, long silenceMillis) {
    boolean secure = "https".equals(node.getScheme());
    return http.request(
        new RequestOptions()
            .setMethod(method)
            .setSsl(secure)
            .setHost(node.getHost())
            .setPort(node.getPort() >= 0 ? node.getPort() : secure ? 443 : 80)
            .setURI(path)
            .setTimeout(silenceMillis));
  }

  static Future<Answer> exchange(HttpClientRequest request, @Nullable String body) {
    return (body == null ? request.send() : request.send(body))
        .compose(
            response -> response.body().map(bytes -> new Answer(response.statusCode(), bytes)));
  }
}
