package dev.unpick.model.view;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.ActionId;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a value or an action rests on, as history now stands.
 *
 * @param steps nearest first
 * @param principals those behind the steps, nearest first
 * @param complete false if it stopped at a limit. Ask again about a step to go on from there
 */
public record Sources(List<Step> steps, List<Principal> principals, boolean complete) {
  /** How a step reached the one that it feeds. */
  public enum Link {
    /** It is what was asked about, or wrote that. */
    ASKED,
    READ,
    CITED,
    CALLED,
    /** It requested the outside effect that the other posted, took back, or took the result of. */
    REQUESTED;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One action's part.
   *
   * @param feeds null for the steps that were asked about
   * @param wrote what it wrote of the cells that were read
   */
  public record Step(
      @Nullable ActionId feeds,
      Link link,
      ActionLabel action,
      @Nullable JsonNode input,
      List<Change> wrote) {}

  /** The requests among the steps that one principal made, or that bear one label. */
  public record Principal(String name, List<ActionId> requests) {}
}
