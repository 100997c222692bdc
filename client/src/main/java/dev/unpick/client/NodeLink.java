package dev.unpick.client;

import dev.unpick.client.wire.Topology;
import dev.unpick.model.Json;
import io.vertx.core.Future;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;

/**
 * What all of a link's lanes share of one node, so that probes and connections do not grow with the
 * partitions. Used on the link's thread only.
 */
final class NodeLink {
  /**
   * Thousands of TLS handshakes at once keep the thread from reading answers. Streams then look
   * stuck, and still more flights want a connection of their own.
   */
  static final int MAX_CONNECTING = 8;

  private static final long PROBE_MILLIS = 1000;

  /**
   * It grows with the finders in doubt, since a node that keeps many waiting is mostly just busy.
   */
  private static final long PROBE_PAUSE_MILLIS = 10;

  final Departures departures;

  private final Link link;
  private final URI node;
  private final Queue<Supplier<Future<?>>> unconnected = new ArrayDeque<>();
  private int connecting;
  private Set<Finder> asking = new HashSet<>();
  private boolean probing;

  NodeLink(Link link, URI node) {
    this.link = link;
    this.node = node;
    departures = new Departures(link, node);
  }

  /** Starts a task that takes a connection, once few enough others are waiting for theirs. */
  void connectInTurn(Supplier<Future<?>> connect) {
    unconnected.add(connect);
    if (connecting < MAX_CONNECTING) {
      connecting++;
      connectNext();
    }
  }

  private void connectNext() {
    for (Supplier<Future<?>> next; (next = unconnected.poll()) != null; ) {
      Future<?> connected = next.get();
      if (!connected.isComplete()) {
        connected.onComplete(_ -> connectNext());
        return;
      }
    }
    connecting--;
  }

  /** The finder hears the answer to a probe that leaves after this call, if there is one. */
  void ask(Finder finder) {
    asking.add(finder);
    if (!probing) {
      probe();
    }
  }

  private void probe() {
    probing = !asking.isEmpty();
    if (probing) {
      Set<Finder> finders = asking;
      asking = new HashSet<>();
      link.probe(node, "/health/groups", PROBE_MILLIS)
          .map(answer -> Json.readAnswer(answer.body().toString(), Topology.Standings.class))
          .onSuccess(standings -> finders.forEach(finder -> finder.hear(node, standings)))
          .onComplete(
              _ ->
                  link.later(
                      PROBE_PAUSE_MILLIS + Math.min(finders.size(), 4 * PROBE_PAUSE_MILLIS),
                      this::probe));
    }
  }
}
