package dev.unpick.model.history;

import dev.unpick.model.Position;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What makes a replay-only call the same one wherever its ancestors are. Most are made by an action
 * that is where it ran, and need none.
 *
 * @param parentSeed stands for the parent in its random values
 * @param aliases its {@linkplain Position#name names} under the other places that they have had
 */
public record Ancestry(long parentSeed, List<Position> aliases) {
  /** The places are all that the parent has had, also in drafts. */
  public static @Nullable Ancestry of(Call call, Action parent, List<Position> places) {
    if (call.wasSentLive()) {
      return null;
    }
    Position own = parent.position().name();
    List<Position> aliases =
        Stream.concat(places.stream(), parent.aliases().stream())
            .filter(place -> !place.name().equals(own))
            .map(place -> place.nameOfChild(call.identity()))
            .distinct()
            .sorted()
            .toList();
    Origin.Home home = parent.home();
    return own.isLive() && aliases.isEmpty()
        ? null
        : new Ancestry(home.position().isLive() ? home.position().hash() : home.seed(), aliases);
  }
}
