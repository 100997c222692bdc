package dev.unpick.core.partition;

import dev.unpick.core.history.Terms;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Question;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Write;
import java.util.List;
import java.util.Objects;

/**
 * A call or a posting that runs again after a loss comes later than those who had looked up its
 * first run. No replay leads from it to them, so a repair that changes it asks a person.
 */
public final class Reruns {
  private Reruns() {}

  /** An action has run that may have run before. */
  public static void note(Parts parts, Action action) {
    parts.loss().ranAgain(action.position().clock());
    if (isCallOrPosting(action) || !action.run().calls().isEmpty()) {
      parts.history().index(action.position(), new long[] {Terms.RERUNS, Terms.PRESENT});
    }
  }

  /** Whether an action may have run before. It is not known of a request that made no call. */
  public static boolean include(Parts parts, Position position) {
    return position.equals(parts.history().ceiling(Terms.RERUNS, Terms.PRESENT, position));
  }

  private static boolean isCallOrPosting(Action action) {
    return action.isPosting() || !(action.origin() instanceof Origin.Request);
  }

  /** A repair has published a revision of an action. */
  public static void revised(Parts parts, Position position, long repair) {
    if (parts.loss().foundAt() == 0 || !include(parts, position)) {
      return;
    }
    Revised rerun = Objects.requireNonNull(parts.history().get(position));
    if (!isCallOrPosting(rerun.action())) {
      return;
    }
    List<Write> standing = rerun.current().writes().stream().map(Write::effect).toList();
    for (Write write : rerun.action().run().writes()) {
      if (parts.readers().isRead(write.row().table()) && !standing.contains(write.effect())) {
        parts
            .questions()
            .add(
                new Question.Key(repair, Question.Kind.READERS_KEPT, ""),
                new ActionId(parts.id(), position),
                "Its first run may have been looked up");
      }
    }
  }
}
