package dev.unpick.client;

import dev.unpick.client.wire.Batches;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One request to a node that stays open and carries lanes' flights, which then cost no headers and
 * share their answers' packets. It takes none until the node's greeting has come, so behind a proxy
 * that holds back either side it is never used. Used on its link's thread only.
 */
final class OpenStream {
  /** Well before the node would close it, perhaps just as a flight leaves. */
  private static final long IDLE = TimeUnit.SECONDS.toNanos(60);

  final long openedAt = System.nanoTime();

  private final ResultReader results = new ResultReader(this::answer);

  /** By the index of the first request. */
  private final TreeMap<Long, Flight> flights = new TreeMap<>();

  private @Nullable Buffer unsent;
  private @Nullable HttpClientRequest request;
  private long nextIndex;
  private long heardAt = System.nanoTime();
  private boolean greeted;
  private boolean retired;
  private boolean closed;

  void open(Link link, URI node) {
    link.open(node, HttpMethod.POST, Batches.STREAM_PATH, 0)
        .compose(
            opened -> {
              request = opened;
              if (closed) {
                return opened.reset().mapEmpty();
              }
              opened.putHeader(HttpHeaders.CONTENT_TYPE, Batches.MEDIA_TYPE).setChunked(true);
              // It has to cross a proxy before anything comes back.
              opened.write("\n");
              return opened.response().compose(this::receive);
            })
        .onComplete(
            ended -> fail(ended.failed() ? ended.cause().getMessage() : "it ended the stream"));
  }

  private Future<Void> receive(HttpClientResponse response) {
    return response.statusCode() == 200
        ? response.handler(this::read).end()
        : Future.failedFuture("HTTP " + response.statusCode());
  }

  /** Whether it will never again take a flight. */
  boolean isSpent(long now) {
    return retired || now - heardAt > IDLE;
  }

  boolean isReady() {
    return greeted;
  }

  /** It leaves with the next {@link #flush}. */
  void add(Flight flight, Buffer lines) {
    if (flights.isEmpty()) {
      heardAt = flight.sentAt; // It has owed nothing until now.
    }
    flights.put(nextIndex, flight);
    flight.left(this, nextIndex);
    nextIndex += flight.size();
    unsent = unsent == null ? lines : unsent.appendBuffer(lines);
  }

  void flush() {
    Buffer lines = unsent;
    unsent = null;
    if (lines != null && request != null && !closed) {
      request.write(lines);
    }
  }

  private void read(Buffer chunk) {
    greeted = true;
    heardAt = System.nanoTime();
    try {
      results.read(chunk);
    } catch (IllegalArgumentException e) {
      fail("its answer cannot be read: " + e.getMessage());
    }
  }

  /** A result for a flight that was abandoned is dropped. */
  private void answer(Lines.Result result) {
    Map.Entry<Long, Flight> carried = flights.floorEntry(result.index());
    if (carried != null && result.index() - carried.getKey() < carried.getValue().size()) {
      if (result.forwarded()) {
        carried.getValue().lane.misdirected();
      }
      carried.getValue().answer((int) (result.index() - carried.getKey()), result.outcome());
    }
  }

  /**
   * A connection can be stuck although its node is well, so later flights take others. Returns
   * whether it is silent.
   */
  boolean retireIfSilentSince(long nanos) {
    boolean isSilent = heardAt - nanos <= 0;
    if (isSilent) {
      retire();
    }
    return isSilent;
  }

  /** Takes no more flights, and closes after its last. */
  void retire() {
    retired = true;
    if (flights.isEmpty() && !closed) {
      closed = true;
      if (request != null) {
        Link.drop(request);
      }
    }
  }

  void landed(long firstIndex) {
    flights.remove(firstIndex);
    if (retired) {
      retire();
    }
  }

  private void fail(@Nullable String why) {
    retire();
    List.copyOf(flights.values()).forEach(flight -> flight.fail(why));
  }
}
