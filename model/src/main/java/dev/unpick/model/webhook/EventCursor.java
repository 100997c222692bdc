package dev.unpick.model.webhook;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of the cluster that a webhook has had events about.
 *
 * @param lastRepair the last that has been looked at
 * @param watched by unfinished repair, a mark for each event that it has had
 */
public record EventCursor(long lastRepair, Map<Long, List<String>> watched, Decisions decisions) {
  /**
   * What awaited a person at the last count.
   *
   * @param open by partition
   * @param questions the size of each open question, by its id
   * @param owed whether something has opened since the last event
   * @param everParked by partition, how often an effect or a live action has been put to a person
   */
  public record Decisions(
      Map<Integer, Long> open,
      Map<String, Long> questions,
      boolean owed,
      long countedMicros,
      long toldMicros,
      @Nullable Map<Integer, Long> everParked) {
    public static final Decisions NONE = new Decisions(Map.of(), Map.of(), false, 0, 0, null);
  }
}
