package dev.unpick.core.topology;

/**
 * How far one node has got with the upgrade of that serial number.
 *
 * @param detail the new build's digest if it is ready, or why it refuses
 */
public record UpgradeReport(long serial, State state, String detail) {
  public static final UpgradeReport NONE = new UpgradeReport(0, State.CHECKING, "");

  /** A node goes through these in order, and may pass over some. */
  public enum State {
    CHECKING,
    REFUSED,
    READY,
    /** It has heard the decision, and waits for the outside effects that it has under way. */
    DRAINING,
    /** It only waits for the others. */
    DRAINED,
    /** It runs the new build. */
    SWITCHED
  }
}
