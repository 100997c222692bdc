package dev.unpick.model.view;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is to become of one action: it is undone, or runs with a changed input.
 *
 * @param input the members to change, which are merged into its own input
 * @param values the same as text, by paths such as {@code lines.0.price}. Each takes the type of
 *     the value that it replaces
 */
public record Amendment(
    ActionId action,
    @Nullable Boolean undo,
    @Nullable ObjectNode input,
    @Nullable Map<String, String> values) {
  public Amendment {
    if (Boolean.TRUE.equals(undo) == (input != null || values != null)) {
      throw new IllegalArgumentException("Either undo " + action + " or give it a new input");
    }
  }

  public static Amendment undo(ActionId action) {
    return new Amendment(action, true, null, null);
  }

  public static Amendment replace(ActionId action, ObjectNode input) {
    return new Amendment(action, null, input, null);
  }
}
