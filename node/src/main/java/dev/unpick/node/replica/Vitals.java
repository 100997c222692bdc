package dev.unpick.node.replica;

import dev.unpick.replication.link.Links;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** What a node notices of overload, and of slow or silent nodes. Thread-safe. */
public final class Vitals {
  private final Links links;
  private final Inbox.Rooms inboxes;
  private final PauseMeter pauses;
  private final StealMeter steal = new StealMeter();
  final Paces paces;
  final LeaderShares shares;

  /** It begins to watch at once. */
  Vitals(Links links, Inbox.Rooms inboxes, boolean sharesCores, BooleanSupplier stopped) {
    this.links = links;
    this.inboxes = inboxes;
    pauses = new PauseMeter(sharesCores);
    shares = new LeaderShares(links.self());
    long startedMillis = ManagementFactory.getRuntimeMXBean().getStartTime();
    paces = new Paces(pauses, steal, startedMillis, shares::standing);
    pauses.watchUntil(stopped);
    // Such nodes keep each other waiting for long, and would have many peers to ping.
    if (!sharesCores) {
      links.takePulses();
    }
  }

  /** See {@link Paces#keepUp}. */
  void keepUp(OptionalLong quickestWrite, boolean hasSlowLog, Set<String> fellows) {
    steal.measure();
    paces.keepUp(quickestWrite, hasSlowLog, fellows);
  }

  /** See {@link LeaderShares#plan}. */
  Map<Integer, String> share(List<LeaderShares.Led> led, int due) {
    return shares.plan(led, due, paces.capacity(), paces.fellows());
  }

  /** When a node's process started, or 0 for long ago. A slow one counts as the youngest. */
  long startedMillis(String node) {
    return node.equals(links.self()) ? paces.startedMillis() : paces.startedMillis(node);
  }

  /** Other nodes keep their busy leaders until then, but not for long. */
  public void coldUntil(BooleanSupplier warmedUp) {
    paces.coldUntil(warmedUp);
  }

  /** See {@link Paces#trouble}. */
  public Optional<String> trouble() {
    return paces.trouble();
  }

  /** The messages that asked for rows, and had waited until nobody awaited them. */
  public long droppedLookUps() {
    return inboxes.droppedLookUps().sum();
  }

  /** Those that have gone silent in the last minute, and still are. */
  public List<String> silentPeers() {
    return links.silent();
  }

  /** For how long this process could not run, in all. */
  public long pausedNanos() {
    return pauses.lateNanos();
  }

  /** The quickest recent write to its logs, or 0. */
  public long writeNanos() {
    return paces.writeNanos();
  }

  public WriteStages writeStages() {
    return inboxes.stages();
  }
}
