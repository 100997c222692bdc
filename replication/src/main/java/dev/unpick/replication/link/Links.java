package dev.unpick.replication.link;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.dns.AddressResolverOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.TCPSSLOptions;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Requests and one-way messages between named nodes. Any thread may call it. Services and responses
 * run on its one event loop, so they must not block. What one thread sends to one peer on one lane
 * arrives in order, though a broken connection loses part of it.
 */
public final class Links implements AutoCloseable {
  public static final int MAX_BODY_BYTES = 96 << 20;

  private static final int SWEEP_MILLIS = 250;
  private static final int HEARD_SWEEPS = 8;
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  /** The receiving end of a lane. */
  public interface Service {
    /** Any thread may respond, at most once, and not to a one-way message. */
    void handle(String peer, byte[] request, Consumer<byte[]> respond);

    /** The peer's connection has closed, as happens at once when its process dies. */
    default void peerLost(String peer) {}
  }

  private record Destination(String peer, Lane lane) {}

  private final String self;
  private final Vertx vertx;
  private final Context context;
  private final NetClient client;
  private final Handshake handshake;
  private final Listener listener;
  private final AtomicLong requestIds = new AtomicLong();
  private final Map<Destination, Outbound> outbound = new HashMap<>();
  private final Map<String, Long> heardInSweep = new ConcurrentHashMap<>();
  private long sweeps;
  private volatile Map<String, Address> addresses;
  private volatile @Nullable Thread eventLoop;
  private volatile boolean closed;

  private Links(LinkConfig config, InstantSource clock) {
    self = config.self();
    addresses = config.peers();
    vertx =
        Vertx.vertx(
            new VertxOptions()
                .setEventLoopPoolSize(1)
                .setWorkerPoolSize(1)
                .setInternalBlockingPoolSize(1)
                .setBlockedThreadCheckInterval(5)
                .setBlockedThreadCheckIntervalUnit(TimeUnit.SECONDS)
                // By default the hosts file is read only once, and a peer may move.
                .setAddressResolverOptions(
                    new AddressResolverOptions()
                        .setHostsRefreshPeriod(1)
                        .setHostsRefreshPeriodUnit(TimeUnit.SECONDS))
                .setFileSystemOptions(
                    new FileSystemOptions()
                        .setClassPathResolvingEnabled(false)
                        .setFileCachingEnabled(false)));
    context = vertx.getOrCreateContext();
    var options = new NetClientOptions().setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    // The handshake checks the peer's name, so a certificate need not list its addresses.
    options.setHostnameVerificationAlgorithm("");
    secure(options, config.tls());
    client = vertx.createNetClient(options);
    handshake = new Handshake(self, config.secret(), clock);
    listener = new Listener(handshake, this::onLoop);
  }

  /** The clock is the one by which this node records and expires history. */
  public static Links open(LinkConfig config, InstantSource clock) throws IOException {
    var links = new Links(config, clock);
    try {
      links.listen(config).toCompletionStage().toCompletableFuture().join();
      return links;
    } catch (CompletionException e) {
      links.close();
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new IOException(
          "Cannot listen for peers on " + config.listen() + ": " + cause.getMessage(), cause);
    }
  }

  public String self() {
    return self;
  }

  public void serve(Lane lane, Service service) {
    listener.serve(lane, service);
  }

  /** The peers from which anything has arrived in the last two seconds. */
  public List<String> heardLately() {
    return heardInSweep.keySet().stream().sorted().toList();
  }

  /** Replaces the address book. Open connections stay. */
  public void setAddresses(Map<String, Address> peers) {
    addresses = Map.copyOf(peers);
  }

  /** The result fails with a {@link LinkException}, possibly before this call returns. */
  public CompletableFuture<byte[]> request(String peer, Lane lane, byte[] body, Duration timeout) {
    var response = new CompletableFuture<byte[]>();
    if (body.length > MAX_BODY_BYTES) {
      response.completeExceptionally(new LinkException("The request is too large", false));
      return response;
    }
    long id = requestIds.incrementAndGet();
    long deadline = System.nanoTime() + timeout.toNanos();
    Buffer frame = new Frame(id, body).encode();
    Runnable refuse =
        () -> response.completeExceptionally(new LinkException("This node is stopping", false));
    Runnable write = () -> route(peer, lane).request(id, frame, response, deadline);
    if (closed || !onLoop(() -> (closed ? refuse : write).run())) {
      refuse.run();
    }
    return response;
  }

  /** Best effort: the message is dropped if the peer is unreachable or far behind. */
  public void send(String peer, Lane lane, byte[] body) {
    Buffer frame = new Frame(Frame.ONE_WAY, body).encode();
    onLoop(
        () -> {
          if (!closed) {
            route(peer, lane).send(frame);
          }
        });
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      var failed = new CompletableFuture<Boolean>();
      onLoop(
          () -> {
            List.copyOf(outbound.values()).forEach(route -> route.close("this node is stopping"));
            failed.complete(true);
          });
      failed.completeOnTimeout(false, 5, TimeUnit.SECONDS).join();
      vertx.close().toCompletionStage().toCompletableFuture().join();
    }
  }

  private Future<?> listen(LinkConfig config) {
    var options = new NetServerOptions().setTcpKeepAlive(true).setReuseAddress(true);
    options.setClientAuth(ClientAuth.REQUIRED);
    secure(options, config.tls());
    Promise<Object> bound = Promise.promise();
    context.runOnContext(
        _ -> {
          eventLoop = Thread.currentThread();
          vertx.setPeriodic(SWEEP_MILLIS, _ -> sweep());
          vertx
              .createNetServer(options)
              .connectHandler(listener::accept)
              .listen(config.listen().port(), config.listen().host())
              .onSuccess(bound::complete)
              .onFailure(bound::fail);
        });
    return bound.future();
  }

  private void sweep() {
    long sweep = ++sweeps;
    Consumer<String> heard = peer -> heardInSweep.put(peer, sweep);
    listener.sweep(heard);
    List.copyOf(outbound.values()).forEach(route -> route.sweep(heard));
    heardInSweep.values().removeIf(last -> sweep - last >= HEARD_SWEEPS);
  }

  private Outbound route(String peer, Lane lane) {
    return outbound.computeIfAbsent(
        new Destination(peer, lane), _ -> new Outbound(peer, lane, handshake, () -> dial(peer)));
  }

  private Future<NetSocket> dial(String peer) {
    Address address = addresses.get(peer);
    return address == null
        ? Future.failedFuture("this node knows no address for it")
        : client.connect(address.port(), address.host());
  }

  private boolean onLoop(Runnable task) {
    if (Thread.currentThread().equals(eventLoop)) {
      task.run();
      return true;
    }
    try {
      context.runOnContext(_ -> task.run());
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  private static void secure(TCPSSLOptions options, LinkConfig.@Nullable Tls tls) {
    if (tls != null) {
      options
          .setSsl(true)
          .setEnabledSecureTransportProtocols(Set.of("TLSv1.3"))
          .setKeyCertOptions(
              new PemKeyCertOptions()
                  .setCertPath(tls.certificate().toString())
                  .setKeyPath(tls.key().toString()))
          .setTrustOptions(new PemTrustOptions().addCertPath(tls.authority().toString()));
    }
  }
}
