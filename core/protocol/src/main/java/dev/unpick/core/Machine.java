package dev.unpick.core;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.Command;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The leader's side of one group. It has no threads, sockets, files or clocks: one thread of its
 * host calls it, passing the wall time in microseconds.
 *
 * <p>It executes ahead on its own uncommitted results. The host proposes each drained batch in
 * order, applies committed batches to the store, and releases outputs as {@link Ready} says. When
 * the host stops leading, a batch is void, or any method throws, it drops the machine. Followers
 * have none: they only apply batches.
 */
public interface Machine {
  /**
   * Says when the group last went on from a log that may have been too short, or 0. The host calls
   * it before anything else. The first leader after that may lack work whose outside effects have
   * left.
   *
   * @param partedMicros since when another history has run beside this one, if one was dropped, or
   *     0
   */
  default void resumed(long lineage, long partedMicros, long now) {}

  /**
   * Says that all of the group's machines have rebooted since its last batch, so that their clocks
   * may have missed any amount of time. The host calls it at the start.
   */
  default void rebooted() {}

  /**
   * Takes a test of whether this node may send under a deployment, by its serial. A host with
   * deployments calls it at the start.
   */
  default void checkDeploymentsWith(LongPredicate runs) {}

  /** Spares it asking every partition who is revoked. A host calls it at the start, if at all. */
  default void gossipWith(GossipPeers peers) {}

  /**
   * Takes a measure of how many microseconds the oldest message has waited that the host has yet to
   * pass in, or 0. A host that queues messages calls it at the start.
   */
  default void checkBacklogWith(LongSupplier unreadMicros) {}

  /** Takes a measure of its group's disks. A host with disks calls it at the start. */
  default void checkRoomWith(Supplier<DiskRoom> room) {}

  /** Takes a command. Exactly one {@link Output.Respond} with its ticket follows, now or later. */
  void submit(long ticket, Command command, long now);

  /** Takes what another machine, or this one, sent. Loss, repeats and any order are all safe. */
  void receive(byte[] message, long now);

  /** Drives retries, reports and leases. Call it every 10 ms or so, and every 100 ms at least. */
  void tick(long now);

  /**
   * Does one slice of repair, a millisecond or two. The host calls it when no input is waiting, and
   * also once between drains, so that neither live traffic nor repair can starve the other.
   *
   * @return whether there is more to do at once
   */
  boolean work(long now);

  /**
   * Takes messages that may be sent at once, since their receivers do not rely on them. A host that
   * asks after each slice takes the commit out of each question that a scout asks. Others get them
   * from the drain.
   */
  default List<Output.Send> hints() {
    return List.of();
  }

  /** Whether an arrival may well cause a hint or a look-up, and so should be passed in at once. */
  default boolean awaitsHint() {
    return false;
  }

  /**
   * Whether a chain of look-ups is being followed, or effects leave window by window. A delay would
   * then count for each link.
   */
  default boolean followsChain() {
    return false;
  }

  /**
   * Whether the next drain has a full load of outside effects to take further. Each takes only so
   * many, so waiting to gather more would set their pace.
   */
  default boolean isDrainDue() {
    return false;
  }

  /** Whether writes are refused, in other partitions too, until this one's repair work is done. */
  default boolean holdsUpASeal() {
    return false;
  }

  /** Whether this leader was started with another release than the one that its group runs. */
  default boolean awaitsActivation() {
    return false;
  }

  /**
   * Says that every replica of the group has this leader's {@link Catalog#identity}. Say it again
   * while it {@link #awaitsActivation}: the coordinator may have to hear of the release first.
   */
  default void activate(long now) {}

  /**
   * The host is about to hand the group over, and brings no more input. The machine refuses the
   * writes that still wait, so that their senders know that those have not run.
   */
  default void retire() {}

  /** Takes everything that has happened since the last drain. */
  Ready drain(long now);

  /** Says that a drained batch, and all before it, have been applied to the store. */
  void committed(long batch);
}
