package dev.unpick.testkit;

import java.util.ArrayList;
import java.util.List;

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
  }

  public void setTap(Tap next) {
    tap = next;
  }

  void sendFromMachine(int from, int to, byte[] message) {
    send(from, to, message, cluster.group(from).commitTime());
    tap.sent(from, to, message);
  }

  /** Sends a message as if a group had. */
  public void send(int from, int to, byte[] message) {
    send(from, to, message, 0);
  }

  private void send(int from, int to, byte[] message, long commitTime) {
    for (Hold hold : holds) {
      if (hold.route.covers(from, to)) {
        hold.held.add(() -> send(from, to, message, commitTime));
        return;
      }
    }
    int dropsBefore = drops;
    for (long delay : cluster.conditions().messageDelays(from, to)) {
      cluster
          .timeline()
          .after(
              delay,
              () -> {
                if (drops == dropsBefore) {
                  cluster.group(to).commitClock.observe(commitTime);
                  cluster.group(to).receive(message);
                }
              });
    }
  }
}
