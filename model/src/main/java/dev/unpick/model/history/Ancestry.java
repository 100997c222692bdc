package dev.unpick.model.history;

import dev.unpick.model.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What makes a replay-only call the same one wherever its ancestors are. Most are made by an action
 * that is where it ran, and need none.
 *
 * @param parentSeed stands for the parent in its random values
 * @param aliases only from release 0.6.0, whose orders could name a call in a draft: its
 *     {@linkplain Position#name names} under the other places that its ancestors had
 */
public record Ancestry(long parentSeed, List<Position> aliases) {
  public static @Nullable Ancestry of(Call call, Action parent) {
    if (call.wasSentLive() || parent.position().isLive()) {
      return null;
    }
    Origin.Home home = parent.home();
    return new Ancestry(home.position().isLive() ? home.position().hash() : home.seed(), List.of());
  }
}
