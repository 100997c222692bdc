package dev.unpick.model.view;

import java.util.List;

/**
 * The work that waits in a cluster, for a receiver, a partition or a person.
 *
 * @param webhookSeconds the longest that an event has waited for its receiver
 * @param overdueSeconds how far history is kept past its retention. A trouble says what for
 * @param troubles a line for each thing that has waited for longer than it should
 * @param unavailable the groups that did not answer, and are left out
 */
public record Backlogs(
    List<OfPartition> partitions,
    List<OfRepair> repairs,
    long webhookSeconds,
    long overdueSeconds,
    List<String> troubles,
    List<String> unavailable) {

  /** Counting stops here, so that asking stays cheap. */
  public static final int MOST_COUNTED = 10_000;

  /**
   * Some waiting items.
   *
   * @param seconds the longest wait among the first of them. One that a repair made is counted from
   *     that repair's end or last order
   */
  public record Queue(long count, long seconds) {}

  /**
   * One partition's.
   *
   * @param outbox outside effects that are due, in flight, or between attempts
   * @param failingSeconds for how long attempts at one of them have been failing
   * @param failure that one's kind and last error, or empty
   * @param inbox calls that have arrived and have not run
   * @param heldEffects those that wait for an open decision, or for another effect
   * @param gatedSeconds for how long its leader has been unable to send any effect
   * @param gatedBy why, or empty
   * @param unreportedSeconds since all of its attached database's transactions were last recorded,
   *     or 0
   * @param unexplainedWrites how many cells there have ever got a value that their rules do not
   *     explain
   * @param erasures those whose history has yet to expire, and the longest wait of one that has yet
   *     to delete its rows
   */
  public record OfPartition(
      String name,
      Queue outbox,
      long failingSeconds,
      String failure,
      Queue inbox,
      Queue decisions,
      long heldEffects,
      long gatedSeconds,
      String gatedBy,
      long unreportedSeconds,
      long unexplainedWrites,
      Queue erasures) {}

  /**
   * A repair that is not finished, or has an open question. It is listed once for each wait.
   *
   * @param detail the partitions that hold it up, its open questions, or empty
   */
  public record OfRepair(long id, Wait waitsFor, long seconds, String detail) {}

  /** What a repair waits for, and so since when. */
  public enum Wait {
    /** Its frontier to move. */
    PROGRESS,
    /** Silent partitions to return. */
    OUTAGE,
    /** A repair that it cannot overtake to end. */
    TURN,
    /** An operator to apply or discard it. */
    APPROVAL,
    /** An operator to raise its limit on outside effects, or to stop it. */
    LIMIT,
    /** An operator to close its questions. */
    ANSWER,
    /** Partitions to come to rest under its seal. Writes that read wrong values wait too. */
    SEAL
  }
}
