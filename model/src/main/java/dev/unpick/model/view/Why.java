package dev.unpick.model.view;

import dev.unpick.model.ActionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why a repair touched something.
 *
 * @param steps from the thing asked about back to the action that a ruling names
 * @param ruling the ruling in a sentence, with who ordered it and why; or why the path stops short
 * @param next where a very long path goes on: ask again from there
 */
public record Why(long repair, List<Step> steps, String ruling, @Nullable ActionId next) {
  /**
   * One action on the path.
   *
   * @param because how the next step, or the ruling, reached it
   * @param read the cell through which it was reached, as it saw it and as is right
   */
  public record Step(AffectedAction affected, String because, @Nullable Change read) {}
}
