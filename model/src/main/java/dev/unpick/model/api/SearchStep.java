package dev.unpick.model.api;

import java.util.List;

/**
 * Has one partition go on with a search for dependents. It may be repeated.
 *
 * @param number counts this partition's steps from 0
 */
public record SearchStep(int number, List<Lead> leads) {
  /** Where the partition's part stands. */
  public enum State {
    BUSY,
    IDLE,
    /** It has reached more actions than it has memory for. */
    FULL,
    /** Its leader has changed, and the search must start again. */
    LOST
  }

  /** The answer, with the leads into other partitions. */
  public record Result(int number, State state, List<Lead> leads) {}

  public Result lost() {
    return new Result(number, State.LOST, List.of());
  }
}
