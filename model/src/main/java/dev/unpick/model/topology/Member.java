package dev.unpick.model.topology;

/**
 * A node, as the cluster knows it.
 *
 * @param zone empty if it has none
 * @param dedicated whether it is a process for one replica, which has no memory for another
 */
public record Member(
    String name,
    String host,
    int port,
    int peerPort,
    String zone,
    boolean dedicated,
    Origin origin,
    State state) {

  /** How the cluster came to know it. */
  public enum Origin {
    FILE,
    JOINED,
    /** The cluster file no longer lists it. It is forgotten once it holds nothing. */
    DROPPED
  }

  /** What operators want of it. */
  public enum State {
    ACTIVE,
    /** It gives up its replicas, and takes none. */
    DRAINING,
    /** Likewise, and it is then removed. */
    REMOVING,
    /** Nobody waits for it. It is remembered only while the cluster file lists it. */
    REMOVED
  }

  /** Whether it may be given a replica of a group with this rule. */
  public boolean mayTake(PlacementRule rule) {
    return state == State.ACTIVE
        && origin != Origin.DROPPED
        && rule.allows(name)
        && (!dedicated || rule.home().contains(name));
  }

  public Member in(State next) {
    return new Member(name, host, port, peerPort, zone, dedicated, origin, next);
  }

  public Member withPeerPort(int other) {
    return new Member(name, host, port, other, zone, dedicated, origin, state);
  }

  Member dropped() {
    return new Member(name, host, port, peerPort, zone, dedicated, Origin.DROPPED, state);
  }
}
