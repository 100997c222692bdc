package dev.unpick.client.wire;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.dns.AddressResolverOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.AddressResolver;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.SocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sets Vert.x up to call nodes, which may come back at another address. Left alone, it reads the
 * hosts file once, and keeps a name's address for five minutes whatever DNS says.
 */
public final class HttpClients {
  private HttpClients() {}

  public static VertxOptions vertxOptions(int threads) {
    return new VertxOptions()
        .setEventLoopPoolSize(threads)
        .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false))
        .setAddressResolverOptions(
            new AddressResolverOptions()
                .setHostsRefreshPeriod(1)
                .setHostsRefreshPeriodUnit(TimeUnit.SECONDS));
  }

  /**
   * Vert.x never finishes closing while two connections to one node are being made, one of them for
   * a request that has given up. Ending its threads closes their sockets too.
   */
  public static void close(Vertx vertx) {
    var closed = vertx.close().map(true).toCompletionStage().toCompletableFuture();
    if (!closed.completeOnTimeout(false, 2, TimeUnit.SECONDS).join()) {
      var internal = (VertxInternal) vertx;
      for (var threads :
          List.of(internal.acceptorEventLoopGroup(), internal.nettyEventLoopGroup())) {
        threads
            .shutdownGracefully(0, 0, TimeUnit.SECONDS)
            .awaitUninterruptibly(8, TimeUnit.SECONDS);
      }
    }
  }

  /** Trusts the system's authorities unless one is given. */
  public static HttpClient create(
      Vertx vertx, HttpClientOptions options, PoolOptions pool, @Nullable Path authority) {
    if (authority != null) {
      options.setTrustOptions(new PemTrustOptions().addCertPath(authority.toString()));
    }
    return vertx
        .httpClientBuilder()
        .with(options)
        .with(pool)
        // A name that stays unresolved is looked up for each new connection, and for no open one.
        .withAddressResolver(AddressResolver.<SocketAddress>mappingResolver(List::of))
        // A connection's failure reaches its request. Unhandled, it would be logged as severe too.
        .withConnectHandler(connection -> connection.exceptionHandler(_ -> {}))
        .build();
  }
}
