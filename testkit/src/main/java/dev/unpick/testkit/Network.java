package dev.unpick.testkit;

import dev.unpick.core.link.Bundle;
import dev.unpick.core.link.Envelope;
import dev.unpick.model.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Carries messages between groups, as the {@link Conditions} and any holds allow. */
public final class Network {
  /** Chooses messages by their sender and their receiver. */
  @FunctionalInterface
  public interface Route {
    boolean covers(int from, int to);
  }

  /** Sees each message that a machine sends. */
  @FunctionalInterface
  public interface Tap {
    void sent(int from, int to, byte[] message);
  }

  /** A stretch of the network that lets nothing through, until it is ended in one of two ways. */
  public final class Hold {
    private final Route route;
    private final List<Runnable> held = new ArrayList<>();

    private Hold(Route route) {
      this.route = route;
    }

    /** How many messages it has stopped. */
    public int size() {
      return held.size();
    }

    /** Ends the hold, and sends on what it stopped. */
    public void release() {
      holds.remove(this);
      held.forEach(Runnable::run);
      held.clear();
    }

    /** Ends the hold, and loses what it stopped. */
    public void drop() {
      held.clear();
      release();
    }
  }

  private final MemoryCluster cluster;
  private final List<Hold> holds = new ArrayList<>();

  private @Nullable MemoryNodes nodes;
  private long coordinatorsMessages;
  private int drops;
  private Tap tap = (_, _, _) -> {};

  Network(MemoryCluster cluster) {
    this.cluster = cluster;
  }

  /** Stops the messages that are sent on a route from now on. */
  public Hold hold(Route route) {
    var hold = new Hold(route);
    holds.add(hold);
    return hold;
  }

  /** Loses every message that is held or on its way. */
  public void dropAll() {
    holds.forEach(hold -> hold.held.clear());
    drops++;
    if (nodes != null) {
      nodes.dropAll();
    }
  }

  public void setTap(Tap next) {
    tap = next;
  }

  /** From now on, partitions speak to the coordinator through so many nodes. */
  public MemoryNodes useNodes(int count) {
    nodes = new MemoryNodes(cluster, count);
    return nodes;
  }

  /** How many messages have been carried from or to the coordinator. A bundle is one. */
  public long coordinatorsMessages() {
    return coordinatorsMessages;
  }

  void sendFromMachine(int from, long term, int to, byte[] message) {
    long commitTime = cluster.group(from).commitTime();
    if (nodes != null
        && to == Catalog.COORDINATOR
        && !isHeld(from, to)
        && !Envelope.isAboutKeptPages(message)) {
      nodes.sendToCoordinator(from, term, message, commitTime);
    } else {
      send(from, to, message, commitTime);
    }
    tap.sent(from, to, message);
  }

  /** A node loses what is for a leader that it does not have. */
  void sendToNode(byte[] encoded) {
    int from = Catalog.COORDINATOR;
    Bundle bundle = Bundle.CODEC.decode(encoded);
    long commitTime = cluster.coordinator().commitTime();
    var items = new ArrayList<Bundle.Item>();
    for (Bundle.Item item : bundle.items()) {
      if (isHeld(from, item.partition())) {
        send(from, item.partition(), item.envelope(), commitTime);
      } else {
        items.add(item);
      }
      tap.sent(from, item.partition(), item.envelope());
    }
    carry(
        from,
        bundle.items().getFirst().partition(),
        () ->
            items.stream()
                .filter(item -> Objects.requireNonNull(nodes).reaches(bundle, item.partition()))
                .forEach(item -> deliver(item.partition(), item.envelope(), commitTime)));
  }

  /** Sends a message as if a group had. */
  public void send(int from, int to, byte[] message) {
    send(from, to, message, 0);
  }

  boolean isHeld(int from, int to) {
    return holds.stream().anyMatch(hold -> hold.route.covers(from, to));
  }

  private void send(int from, int to, byte[] message, long commitTime) {
    for (Hold hold : holds) {
      if (hold.route.covers(from, to)) {
        hold.held.add(() -> send(from, to, message, commitTime));
        return;
      }
    }
    carry(from, to, message, commitTime);
  }

  void carry(int from, int to, byte[] message, long commitTime) {
    carry(from, to, () -> deliver(to, message, commitTime));
  }

  private void deliver(int to, byte[] message, long commitTime) {
    cluster.group(to).commitClock.observe(commitTime);
    cluster.group(to).receive(message);
  }

  private void carry(int from, int to, Runnable arrival) {
    coordinatorsMessages += from == Catalog.COORDINATOR || to == Catalog.COORDINATOR ? 1 : 0;
    int dropsBefore = drops;
    for (long delay : cluster.conditions().messageDelays(from, to)) {
      cluster
          .timeline()
          .after(
              delay,
              () -> {
                if (drops == dropsBefore) {
                  arrival.run();
                }
              });
    }
  }
}
