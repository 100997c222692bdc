package dev.unpick.client;

import dev.unpick.client.wire.Batches;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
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

  final URI node;
  private final ResultReader results = new ResultReader(this::answer);

  /** In the order of sending. */
  private final List<Carried> flights = new ArrayList<>();

  private @Nullable HttpClientRequest request;
  private long nextIndex;
  private long heardAt = System.nanoTime();
  private boolean greeted;
  private boolean retired;
  private boolean closed;

  private record Carried(Flight flight, long firstIndex) {}

  OpenStream(URI node) {
    this.node = node;
  }

  void open(Link link) {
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

  /** Whether it will never again take a flight for this node. */
  boolean isSpent(URI target, long now) {
    return retired || !node.equals(target) || now - heardAt > IDLE;
  }

  boolean isReady() {
    return greeted;
  }

  void send(Flight flight, Buffer lines) {
    if (flights.isEmpty()) {
      heardAt = flight.sentAt; // It has owed nothing until now.
    }
    flights.add(new Carried(flight, nextIndex));
    nextIndex += flight.size();
    flight.left(this);
    if (request != null) {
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

    for (int at = flights.size() - 1; at >= 0; at--) {
      Carried carried = flights.get(at);
      long slot = result.index() - carried.firstIndex;
      if (slot >= 0 && slot < carried.flight.size()) {
        if (result.forwarded()) {
          carried.flight.lane.misdirected();
        }
        carried.flight.answer((int) slot, result.outcome());
        return;
      }
    }
  }

  /** A connection can be stuck although its node is well, so later flights take others. */
  void retireIfSilentSince(long nanos) {
    if (heardAt - nanos < 0) {
      retire();
    }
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

  void landed(Flight flight) {
    flights.removeIf(carried -> carried.flight.equals(flight));
    if (retired) {
      retire();
    }
  }

  private void fail(@Nullable String why) {
    retire();
    List.copyOf(flights).forEach(carried -> carried.flight.fail(why));
  }
}
