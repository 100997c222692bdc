package dev.unpick.client;

import io.vertx.core.buffer.Buffer;
import java.net.URI;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Has all lanes to one node send at the same moments, and small flights share one packet. So what
 * the node pays for waking and reading does not grow with its partitions. Used on the link's thread
 * only. See journal/tails-of-live-writes.md.
 */
final class Departures {
  static final int MAX_STREAMS = 16;

  /** Once a stream has this many requests of a departure, another thread of the node gets some. */
  private static final int REQUESTS_PER_STREAM = 16;

  private static final int FLIGHTS_BEFORE_STREAM = 8;
  private static final long REOPEN_AFTER = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long LEAST_GAP = TimeUnit.MICROSECONDS.toNanos(400);
  private static final long LONGEST_GAP = TimeUnit.MILLISECONDS.toNanos(25);
  private static final int GAPS_PER_TRIP = 3;
  private static final int FALLING = 4;
  private static final int RISING = 64;

  private final Link link;
  private final URI node;
  private final @Nullable OpenStream[] streams = new OpenStream[MAX_STREAMS];
  private Set<Lane> waiting = new LinkedHashSet<>();
  private long lastAt = System.nanoTime() - LONGEST_GAP;

  /** Even its quicker answers are slow only if a node is short of cores, and not after a pause. */
  private long quickTrip = GAPS_PER_TRIP * LEAST_GAP;

  private int flightsAlone;
  private int turn;
  private int loaded;

  Departures(Link link, URI node) {
    this.link = link;
    this.node = node;
  }

  /** The lane is called once, at the next departure. */
  void await(Lane lane) {
    if (waiting.isEmpty()) {
      long gap = Math.clamp(quickTrip / GAPS_PER_TRIP, LEAST_GAP, LONGEST_GAP);
      long wait = lastAt + gap - System.nanoTime();
      if (wait > 0) {
        link.afterNanos(wait, this::depart);
      } else {
        link.run(this::depart);
      }
    }
    waiting.add(lane);
  }

  void noteTrip(long nanos) {
    long difference = Math.min(nanos, 2 * quickTrip) - quickTrip;
    quickTrip += difference / (difference < 0 ? FALLING : RISING);
  }

  private void depart() {
    Set<Lane> lanes = waiting;
    waiting = new LinkedHashSet<>();
    lastAt = System.nanoTime();
    turn = 0;
    loaded = 0;
    lanes.forEach(lane -> lane.depart(node, lastAt));
    for (OpenStream stream : streams) {
      if (stream != null) {
        stream.flush();
      }
    }
  }

  /** Only during a departure. */
  void send(Flight flight, Buffer lines) {
    OpenStream stream = readyStream(turn);
    stream = stream == null && turn > 0 ? readyStream(0) : stream;
    if (stream == null) {
      flight.send(link, lines);
      return;
    }
    stream.add(flight, lines);
    loaded += flight.size();
    if (loaded >= REQUESTS_PER_STREAM) {
      loaded = 0;
      turn = (turn + 1) % MAX_STREAMS;
    }
  }

  /** Opens it if that is worth while, and the last one has not only just failed. */
  private @Nullable OpenStream readyStream(int slot) {
    OpenStream stream = streams[slot];
    if (stream != null && !stream.isSpent(lastAt)) {
      return stream.isReady() ? stream : null;
    }
    if (++flightsAlone > FLIGHTS_BEFORE_STREAM
        && (stream == null || lastAt - stream.openedAt >= REOPEN_AFTER)) {
      if (stream != null) {
        stream.retire();
      }
      flightsAlone = 0;
      var opened = new OpenStream();
      streams[slot] = opened;
      opened.open(link, node);
    }
    return null;
  }
}
