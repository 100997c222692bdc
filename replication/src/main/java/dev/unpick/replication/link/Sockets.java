package dev.unpick.replication.link;

import dev.unpick.model.store.CommitClock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a node's connections, in both directions. It calls back on the event loop. */
final class Sockets {
  private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final int ACCEPT_BACKLOG = 4096;
  private static final int ACCEPT_PAUSE_MILLIS = 250;

  /** Looking up a name blocks. */
  private static final Executor DIALERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("dialer-", 0).daemon().factory());

  final CommitClock commitClock = new CommitClock();

  private final EventLoop loop;
  private final @Nullable TlsContexts security;
  private volatile Map<String, Address> addresses = Map.of();
  private volatile boolean closed;
  private @Nullable SelectionKey accepting;

  Sockets(EventLoop loop, @Nullable TlsContexts security) {
    this.loop = loop;
    this.security = security;
  }

  void setAddresses(Map<String, Address> peers) {
    addresses = Map.copyOf(peers);
  }

  boolean isClosed() {
    return closed;
  }

  /** Nothing may be sent after this. The event loop closes what is open. */
  void close() {
    closed = true;
  }

  void listen(Address address, Consumer<SocketChannel> accepted) throws IOException {
    ServerSocketChannel server = ServerSocketChannel.open();
    try {
      server.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      server.bind(resolve(address), ACCEPT_BACKLOG);
      accepting = loop.register(server, SelectionKey.OP_ACCEPT, () -> accept(server, accepted));
    } catch (IOException e) {
      server.close();
      throw new IOException("Cannot listen for peers on " + address + ": " + e.getMessage(), e);
    }
  }

  Connection adopt(SocketChannel accepted, Consumer<String> onClose) throws IOException {
    return new Connection(loop, commitClock, accepted, security, false, onClose);
  }

  /** Any thread may. The last argument hears why the connection failed, or later closed. */
  void dial(String peer, Consumer<Connection> connected, Consumer<String> lost) {
    DIALERS.execute(
        () -> {
          try {
            SocketChannel channel = connect(peer);
            if (!loop.execute(() -> begin(channel, connected, lost))) {
              channel.close();
            }
          } catch (IOException e) {
            loop.execute(() -> lost.accept(String.valueOf(e.getMessage())));
          }
        });
  }

  private SocketChannel connect(String peer) throws IOException {
    Address address = addresses.get(peer);
    if (address == null) {
      throw new UnknownHostException("this node knows no address for it");
    }
    InetSocketAddress resolved = resolve(address);
    SocketChannel channel = SocketChannel.open();
    try {
      channel.socket().connect(resolved, CONNECT_TIMEOUT_MILLIS);
      return channel;
    } catch (IOException e) {
      channel.close();
      throw new IOException(e.getMessage() + ": " + address, e);
    }
  }

  private void begin(SocketChannel channel, Consumer<Connection> connected, Consumer<String> lost) {
    try {
      connected.accept(new Connection(loop, commitClock, channel, security, true, lost));
    } catch (IOException e) {
      lost.accept(String.valueOf(e.getMessage()));
    }
  }

  private void accept(ServerSocketChannel server, Consumer<SocketChannel> accepted) {
    try {
      for (SocketChannel channel; (channel = server.accept()) != null; ) {
        accepted.accept(channel);
      }
    } catch (IOException e) {
      // Such as too many open files. Trying again at once would only spin.
      LOG.warn("Cannot accept a peer's connection: {}", e.getMessage());
      SelectionKey key = Objects.requireNonNull(accepting).interestOps(0);
      loop.schedule(ACCEPT_PAUSE_MILLIS, () -> key.interestOps(SelectionKey.OP_ACCEPT));
    }
  }

  private static InetSocketAddress resolve(Address address) throws UnknownHostException {
    return new InetSocketAddress(InetAddress.getByName(address.host()), address.port());
  }
}
