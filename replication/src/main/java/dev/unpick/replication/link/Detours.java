package dev.unpick.replication.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * {@link Links} that go through a third node while the direct way is broken. A request that fails
 * starts a search, and is not repeated. Order is not kept, and the receiver takes the third node
 * for the sender, so this is not for Raft. Any thread may call it.
 *
 * <pre>
 * request:  byte kind | byte lane | int timeout in ms | int length | the target's name | body
 * response: byte outcome | body, or what went wrong
 * </pre>
 */
public final class Detours {
  private static final int PROBE_MILLIS = 250;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** A search ends once nobody has had anything for its peer for this many probes. */
  private static final int IDLE_PROBES = 40;

  private static final List<Lane> LANES = List.of(Lane.values());
  private static final byte[] PING = {};
  private static final byte ONE_WAY = 0;
  private static final byte REQUEST = 1;
  private static final byte ANSWERED = 0;
  private static final byte NOT_DELIVERED = 1;
  private static final byte MAYBE_DELIVERED = 2;

  private final Links links;

  /** The peers to which a request has failed, and that have not answered directly since. */
  private final Map<String, Search> searches = new ConcurrentHashMap<>();

  private static final class Search {
    volatile @Nullable String via;
    volatile boolean wanted;
    int idleProbes;
    int turn;
    boolean isTrying;
  }

  public Detours(Links links) {
    this.links = links;
    links.serve(Lane.DETOURS, (_, request, respond) -> relay(request, respond));
  }

  public String self() {
    return links.self();
  }

  /** Has the one listener told of each peer that goes silent. It must not block. */
  public void onSilence(Consumer<String> listener) {
    links.onSilence(listener);
  }

  /** See {@link Links#request}. It fails at once if the peer is silent, as if that were dead. */
  public CompletableFuture<byte[]> request(String peer, Lane lane, byte[] body, Duration timeout) {
    String via = via(peer);
    CompletableFuture<byte[]> result;
    if (via != null) {
      result = requestVia(via, peer, lane, body, timeout);
    } else if (links.isSilent(peer)) {
      result = failedFuture(new LinkException(peer + ": it has gone silent", false));
    } else {
      result = links.request(peer, lane, body, timeout);
    }
    var _ = result.whenComplete((_, failure) -> heed(peer, failure));
    return result;
  }

  /** See {@link Links#send}. Only requests find out that a way is broken. */
  public void send(String peer, Lane lane, byte[] body) {
    String via = via(peer);
    if (via != null) {
      links.send(via, Lane.DETOURS, wrap(ONE_WAY, peer, lane, body, Duration.ZERO));
    } else if (!links.isSilent(peer)) {
      links.send(peer, lane, body);
    }
  }

  private @Nullable String via(String peer) {
    Search search = searches.get(peer);
    if (search == null) {
      return null;
    }
    search.wanted = true;
    return search.via;
  }

  private void heed(String peer, @Nullable Throwable failure) {
    var search = new Search();
    if (failure != null && searches.putIfAbsent(peer, search) == null) {
      links.schedule(0, () -> probe(peer, search));
    }
  }

  /** On the event loop, as are the answers. */
  private void probe(String peer, Search search) {
    search.idleProbes = search.wanted ? 0 : search.idleProbes + 1;
    search.wanted = false;
    if (search.idleProbes > IDLE_PROBES || !search.equals(searches.get(peer))) {
      searches.remove(peer, search);
      return;
    }
    links.schedule(PROBE_MILLIS, () -> probe(peer, search));
    var _ =
        links
            .request(peer, Lane.DETOURS, PING, PROBE_TIMEOUT)
            .thenRun(() -> searches.remove(peer, search));
    String via = search.via;
    // Each new way costs two handshakes, and slow answers may come of too many of those.
    String tried = via != null || search.isTrying ? via : nextCandidate(peer, search);
    if (tried != null) {
      search.isTrying = true;
      var _ =
          requestVia(tried, peer, Lane.DETOURS, PING, PROBE_TIMEOUT)
              .whenComplete(
                  (_, failure) -> {
                    search.isTrying = false;
                    if (failure == null && search.via == null) {
                      search.via = tried;
                    } else if (failure != null && tried.equals(search.via)) {
                      search.via = null;
                    }
                  });
    }
  }

  private @Nullable String nextCandidate(String peer, Search search) {
    List<String> others = links.heardLately().stream().filter(it -> !it.equals(peer)).toList();
    return others.isEmpty() ? null : others.get(Math.floorMod(search.turn++, others.size()));
  }

  private CompletableFuture<byte[]> requestVia(
      String via, String peer, Lane lane, byte[] body, Duration timeout) {
    return links
        .request(via, Lane.DETOURS, wrap(REQUEST, peer, lane, body, timeout), timeout)
        .thenCompose(
            response -> {
              byte[] rest = Arrays.copyOfRange(response, 1, response.length);
              return response[0] == ANSWERED
                  ? completedFuture(rest)
                  : failedFuture(
                      new LinkException(new String(rest, UTF_8), response[0] == MAYBE_DELIVERED));
            });
  }

  private static byte[] wrap(byte kind, String peer, Lane lane, byte[] body, Duration timeout) {
    byte[] name = peer.getBytes(UTF_8);
    return ByteBuffer.allocate(2 + 2 * Integer.BYTES + name.length + body.length)
        .put(kind)
        .put((byte) LANES.indexOf(lane))
        .putInt((int) timeout.toMillis())
        .putInt(name.length)
        .put(name)
        .put(body)
        .array();
  }

  /** It goes on directly or not at all, so that nothing can circle. */
  private void relay(byte[] request, Consumer<byte[]> respond) {
    if (request.length == 0) {
      respond.accept(PING);
      return;
    }
    ByteBuffer in = ByteBuffer.wrap(request);
    byte kind = in.get();
    Lane lane = LANES.get(in.get());
    Duration timeout = Duration.ofMillis(in.getInt());
    int nameBytes = in.getInt();
    var peer = new String(request, in.position(), nameBytes, UTF_8);
    byte[] body = Arrays.copyOfRange(request, in.position() + nameBytes, request.length);
    if (kind == ONE_WAY) {
      links.send(peer, lane, body);
      return;
    }
    links.request(
        peer,
        lane,
        body,
        timeout,
        new Links.Reply() {
          @Override
          public void received(byte[] response) {
            respond.accept(outcome(ANSWERED, response));
          }

          @Override
          public void failed(LinkException failure) {
            byte[] reason = String.valueOf(failure.getMessage()).getBytes(UTF_8);
            respond.accept(
                outcome(failure.maybeDelivered() ? MAYBE_DELIVERED : NOT_DELIVERED, reason));
          }
        });
  }

  private static byte[] outcome(byte kind, byte[] body) {
    return ByteBuffer.allocate(1 + body.length).put(kind).put(body).array();
  }
}
