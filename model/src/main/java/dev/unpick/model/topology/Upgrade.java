package dev.unpick.model.topology;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An order to switch all nodes to another build of Unpick. The build that it switches to reads this
 * too, so members are only ever added.
 *
 * @param serial tells it from every other
 * @param build the name under which each machine's owner has installed it
 * @param from the digest of the build that it replaces
 * @param to the digest of the new one, once every node has checked it
 * @param notes what it waits for, or why it has failed. Once it is done, a line for each node that
 *     has not been seen on the new build
 */
public record Upgrade(
    long serial, String build, String from, @Nullable String to, Stage stage, List<String> notes) {

  /** It moves between the first two, until it ends or is decided. */
  public enum Stage {
    /** Some node has yet to check the build, or the cluster is not whole. */
    CHECKING,
    /** All is ready but for the repair that is publishing. No other begins. */
    RESTING,
    /** It is decided. Each node that hears of this switches. */
    SWITCHING,
    /** The new build leads the coordinator. */
    DONE,
    FAILED,
    CANCELLED
  }

  public Upgrade {
    notes = List.copyOf(notes);
  }

  public static Upgrade ordered(long serial, String build, String from) {
    return new Upgrade(serial, build, from, null, Stage.CHECKING, List.of());
  }

  public Upgrade in(Stage next, List<String> reasons) {
    return new Upgrade(serial, build, from, to, next, reasons);
  }

  public Upgrade checkedAs(String digest) {
    return new Upgrade(serial, build, from, digest, Stage.RESTING, List.of());
  }

  public boolean isOpen() {
    return stage == Stage.CHECKING || holdsRepairs();
  }

  public boolean holdsRepairs() {
    return stage == Stage.RESTING || stage == Stage.SWITCHING;
  }

  public boolean isDecided() {
    return stage == Stage.SWITCHING || stage == Stage.DONE;
  }
}
