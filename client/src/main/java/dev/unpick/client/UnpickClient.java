package dev.unpick.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.unpick.client.wire.Batches;
import dev.unpick.client.wire.Grants;
import dev.unpick.client.wire.HttpClients;
import dev.unpick.client.wire.Schema;
import dev.unpick.client.wire.Topology;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.DatedKeys;
import dev.unpick.model.api.Partial;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Inspector;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Connections to one cluster, for any number of threads and principals. Concurrent requests travel
 * in batches and may run in any order. Retryable refusals are retried under the same idempotency
 * key until the deadline. Futures fail with a {@link RefusedException}, and complete on I/O
 * threads, where nothing may block.
 */
public final class UnpickClient implements AutoCloseable {
  private static final long REDISCOVERY_GAP = TimeUnit.SECONDS.toNanos(1);
  private static final int KEY_PREFIX_BYTES = 9;

  private final Vertx vertx;
  private final List<Link> links;
  private final Calls calls;
  private final List<URI> seeds;
  private final String ownToken;
  private final Duration deadline;
  private final BiConsumer<Request, Reply.Refused> onRetry;
  private final Map<Integer, Lane> lanes = new ConcurrentHashMap<>();
  private final String keyPrefix = randomPrefix();
  private final AtomicLong keys = new AtomicLong();
  private final AtomicLong nextDiscovery = new AtomicLong(System.nanoTime());
  private volatile Topology topology = new Topology(Map.of(), List.of());
  private final RetryBudget retryBudget = new RetryBudget(System.nanoTime());
  private volatile boolean closed;

  /** Options for a client. */
  public static final class Builder {
    private final List<URI> seeds;
    private final String token;
    private @Nullable Path authority;
    private Duration deadline = Duration.ofSeconds(30);
    private Duration connectWithin = Duration.ZERO;
    private int threads = 1;
    private BiConsumer<Request, Reply.Refused> onRetry = (_, _) -> {};

    private Builder(List<URI> seeds, String token) {
      if (seeds.isEmpty() || !seeds.stream().allMatch(Builder::isNode)) {
        throw new IllegalArgumentException(
            "Give one or more addresses such as https://host:7100, not " + seeds);
      }
      this.seeds = List.copyOf(seeds);
      this.token = token;
    }

    private static boolean isNode(URI seed) {
      return seed.getHost() != null
          && ("http".equals(seed.getScheme()) || "https".equals(seed.getScheme()));
    }

    /** Trusts this PEM certificate in place of the system's authorities. */
    public Builder trust(Path pem) {
      if (!Files.isReadable(pem)) {
        throw new IllegalArgumentException("There is no readable certificate at " + pem);
      }
      authority = pem;
      return this;
    }

    /** How long a request is retried. */
    public Builder deadline(Duration limit) {
      deadline = limit;
      return this;
    }

    /** How long to wait for a cluster that is starting. By default each seed is tried once. */
    public Builder connectWithin(Duration limit) {
      connectWithin = limit;
      return this;
    }

    /** The number of I/O threads, among which partitions are shared out. */
    public Builder threads(int count) {
      threads = count;
      return this;
    }

    /** Is told, on an I/O thread, of each refusal that is about to be retried. */
    public Builder onRetry(BiConsumer<Request, Reply.Refused> listener) {
      onRetry = listener;
      return this;
    }

    /** Learns the cluster's layout from a seed. Throws a {@link RefusedException} if none tells. */
    public UnpickClient connect() {
      var client = new UnpickClient(this);
      try {
        await(client.discover(token, connectWithin));
        return client;
      } catch (RuntimeException e) {
        client.close();
        throw e;
      }
    }
  }

  private UnpickClient(Builder options) {
    vertx = Vertx.vertx(HttpClients.vertxOptions(options.threads).setUseDaemonThread(true));
    links = Link.onEachThread(vertx, options.threads, options.authority);
    seeds = options.seeds;
    calls = new Calls(links.getFirst(), seeds);
    ownToken = options.token;
    deadline = options.deadline;
    onRetry = options.onRetry;
  }

  /** The token is for learning the layout, and for the methods that take none. */
  public static Builder builder(List<URI> seeds, String token) {
    return new Builder(seeds, token);
  }

  public static UnpickClient connect(List<URI> seeds, String token) {
    return builder(seeds, token).connect();
  }

  /** Waits for a result, and throws a refusal as itself. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  public CompletableFuture<Found> get(String token, Request.Get request) {
    return submit(token, request, Found.class);
  }

  public CompletableFuture<Saved> write(String token, Request.Write request) {
    return submit(
        token, request.idempotencyKey().isEmpty() ? request.keyed(newKey()) : request, Saved.class);
  }

  public Session session(String token) {
    return new Session(this, token);
  }

  public Operator operator(String token) {
    return new Operator(this, token);
  }

  public CompletableFuture<Schema> schema() {
    return call(ownToken, "GET", "/v1/schema", null, Schema.class);
  }

  public CompletableFuture<Grants.Grant> delegate(String token, Grants.Delegate request) {
    return call(token, "POST", "/v1/grants", request, Grants.Grant.class);
  }

  /** History, effects and decisions. Its methods block. */
  public Inspector inspect(String token) {
    return new HttpInspector(
        (method, path, body) -> await(send(token, method, path, body, deadline)));
  }

  /**
   * The same, but a listing does not wait for groups that are down. It gives what the others have,
   * and first hands the names of the silent ones to {@code onMissing}.
   */
  public Inspector inspect(String token, Consumer<List<String>> onMissing) {
    return new HttpInspector(
        (method, path, body) -> {
          try {
            return await(send(token, method, path, body, deadline, true));
          } catch (RefusedException e) {
            Partial partial = e.refusal().partial();
            if (partial == null) {
              throw e;
            }
            onMissing.accept(partial.missing());
            return Json.write(partial.known());
          }
        });
  }

  public Inspector inspect() {
    return inspect(ownToken);
  }

  /** Asks any node for anything, with retries under one idempotency key. */
  public <T> CompletableFuture<T> call(
      String token, String method, String pathAndQuery, @Nullable Object body, Class<T> answer) {
    return send(token, method, pathAndQuery, body == null ? null : Json.write(body), deadline)
        .thenApply(json -> Json.readAnswer(json, answer));
  }

  private CompletableFuture<String> send(
      String token, String method, String path, @Nullable String body, Duration patience) {
    return send(token, method, path, body, patience, false);
  }

  private CompletableFuture<String> send(
      String token,
      String method,
      String path,
      @Nullable String body,
      Duration patience,
      boolean takesPartial) {
    checkOpen();
    if (!token.chars().allMatch(unit -> unit > ' ' && unit < 0x7F)) {
      return CompletableFuture.failedFuture(
          new RefusedException(
              Problem.UNAUTHENTICATED,
              "The token has a space, a line break or another stray character"));
    }
    return calls.send(
        new Calls.Call(token, HttpMethod.valueOf(method), path, body, newKey(), takesPartial),
        patience);
  }

  private <T> CompletableFuture<T> submit(String token, Request request, Class<T> type) {
    checkOpen();
    try {
      int group = route(token, request);
      byte[] line = Lines.encode(token, request);
      if (line.length > Batches.MAX_BYTES / 2) {
        throw new RefusedException(
            Problem.TOO_LARGE, "A request may have at most " + Batches.MAX_BYTES / 2 + " bytes");
      }
      var pending =
          new Pending<>(token, request, line, type, System.nanoTime() + deadline.toNanos());
      Lane lane = lanes.get(group);
      (lane != null ? lane : lanes.computeIfAbsent(group, this::newLane)).add(pending);
      if (closed) {
        // Its lane may have been emptied already.
        pending.future.completeExceptionally(
            new RefusedException(Problem.UNAVAILABLE, "The client was closed"));
      }
      return pending.future;
    } catch (RefusedException e) {
      return CompletableFuture.failedFuture(e);
    } catch (IOException | IllegalArgumentException e) {
      String why =
          e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.getMessage();
      return CompletableFuture.failedFuture(
          new RefusedException(Problem.BAD_REQUEST, "The input is not valid: " + why));
    }
  }

  /** What cannot be routed goes to some node, which passes it on or says what is wrong with it. */
  private int route(String token, Request request) throws IOException {
    Topology.Service service = topology.services().get(request.service());
    String key = keyOf(request);
    if (service == null || key == null) {
      rediscover(token);
      return service == null ? Catalog.COORDINATOR : service.firstPartition();
    }
    return service.firstPartition() + Catalog.shard(key, service.partitions());
  }

  /** Null if it has none that this client knows of. */
  @Nullable String keyOf(Request request) throws IOException {
    Topology.Service service = topology.services().get(request.service());
    return switch (request) {
      case Request.Get get -> get.key();
      case Request.Write(_, Request.Edit edit, _, _) -> edit.key();
      case Request.Write(_, Request.Cite cite, _, _) -> cite.key();
      case Request.Write(_, Request.Invoke invoke, _, _) ->
          Batches.keyOf(
              invoke.input(),
              service == null ? "" : service.keyFields().getOrDefault(invoke.handler(), ""));
    };
  }

  private Lane newLane(int group) {
    return new Lane(this, group, links.get(group % links.size()), retryBudget, deadline.toNanos());
  }

  private CompletableFuture<Void> discover(String token, Duration patience) {
    return send(token, "GET", "/v1/routes", null, patience)
        .thenAccept(
            json -> {
              Topology found = Json.readAnswer(json, Topology.class);
              // A node with an older cluster file knows fewer groups than the lanes already use.
              if (found.groups().size() >= topology.groups().size()) {
                topology = found;
                calls.use(
                    Stream.concat(found.groups().get(Catalog.COORDINATOR).stream(), seeds.stream())
                        .distinct()
                        .toList());
              }
            });
  }

  /** Looks for moved replicas and new services in the background, once a second at most. */
  void rediscover(String token) {
    long now = System.nanoTime();
    long due = nextDiscovery.get();
    if (!closed && now - due >= 0 && nextDiscovery.compareAndSet(due, now + REDISCOVERY_GAP)) {
      var _ = discover(token, Duration.ZERO);
    }
  }

  List<URI> replicas(int group) {
    return topology.groups().get(group);
  }

  void retrying(Request request, Reply.Refused refusal) {
    onRetry.accept(request, refusal);
  }

  boolean isClosed() {
    return closed;
  }

  private void checkOpen() {
    if (closed) {
      throw new IllegalStateException("The client is closed");
    }
  }

  /** Short, since a key is stored with its action. */
  String newKey() {
    String count = Long.toString(keys.incrementAndGet(), Character.MAX_RADIX);
    return DatedKeys.of(Instant.now(), keyPrefix + count);
  }

  private static String randomPrefix() {
    byte[] random = new byte[KEY_PREFIX_BYTES];
    new SecureRandom().nextBytes(random);
    return Base64.getUrlEncoder().encodeToString(random);
  }

  /**
   * Fails the open requests, whose outcome is then unknown. It blocks, so no callback may call it.
   */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    for (Lane lane : lanes.values()) {
      var done = new CompletableFuture<Boolean>();
      lane.close(() -> done.complete(true));
      done.join();
    }
    calls.close();
    HttpClients.close(vertx);
  }
}
