package dev.unpick.node.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.core.transport.Transport;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections that have shown no valid token, by closing the oldest. It is a transport
 * because Vert.x tells others of a connection only after its TLS handshake. Thread-safe.
 */
final class Strangers extends NioTransport implements Transport {
  private static final int MOST = 16_384;
  private static final AttributeKey<Strangers> AMONG = AttributeKey.valueOf("strangers");

  private final int most;
  private final SequencedSet<Channel> open = new LinkedHashSet<>();

  Strangers(int most) {
    this.most = most;
  }

  /** They may have a quarter of this process's files. */
  static Strangers ofProcess() {
    return new Strangers(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? Math.clamp(unix.getMaxFileDescriptorCount() / 4, 1, MOST)
            : MOST);
  }

  static void showedToken(HttpServerRequest request) {
    if (request.connection() instanceof ConnectionBase connection) {
      forget(connection.channel());
    }
  }

  private static void forget(Channel channel) {
    Strangers strangers = channel.attr(AMONG).getAndSet(null);
    if (strangers != null) {
      synchronized (strangers) {
        strangers.open.remove(channel);
      }
    }
  }

  private synchronized void admit(Channel channel) {
    if (open.size() >= most) {
      var _ = open.removeFirst().close();
    }
    open.add(channel);
    channel.attr(AMONG).set(this);
    var _ = channel.closeFuture().addListener(_ -> forget(channel));
  }

  @Override
  public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
    super.configure(config, domainSocket, bootstrap);
    bootstrap.handler(
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object accepted) {
            admit((Channel) accepted);
            context.fireChannelRead(accepted);
          }
        });
  }

  @Override
  public String name() {
    return "nio";
  }

  @Override
  public boolean available() {
    return true;
  }

  @Override
  public @Nullable Throwable unavailabilityCause() {
    return null;
  }

  @Override
  public NioTransport implementation() {
    return this;
  }
}
