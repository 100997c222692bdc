package dev.unpick.replication;

/**
 * The last terms after which a group may have lost committed entries, or 0. Replicas pass them on
 * with their votes, and reboots with their status too, so that each leader knows them.
 *
 * @param forgotten the group went on while most voters were empty, restored or gone
 * @param rebooted it went on while most voters had no mark, as after a reboot. Snapshots of their
 *     whole disks would look the same, and only a witness outside the group can tell
 * @param blackout none had a mark, so that no clock is known to have run meanwhile
 * @param chosen an operator kept this history, and dropped another
 * @param partedMicros until when those two were the same, as the host gave it
 */
public record Doubts(long forgotten, long rebooted, long blackout, long chosen, long partedMicros) {
  public static final Doubts NONE = new Doubts(0, 0, 0);

  public Doubts(long forgotten, long rebooted, long blackout) {
    this(forgotten, rebooted, blackout, 0, 0);
  }

  public Doubts and(Doubts other) {
    Doubts later = other.chosen > chosen ? other : this;
    return new Doubts(
        Math.max(forgotten, other.forgotten),
        Math.max(rebooted, other.rebooted),
        Math.max(blackout, other.blackout),
        later.chosen,
        later.partedMicros);
  }
}
