package dev.unpick.core.replay;

import dev.unpick.core.revocation.Revocations;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ruling;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rulings under which an epoch replays, at one moment. */
public record RulingSet(
    long repair, String service, Revocations revocations, Map<Position, Ruling.Verdict> verdicts) {
  boolean revokes(Action action) {
    return revocations.revokes(service, action);
  }

  /** The verdict in force on an action, given the one that was. */
  Ruling.@Nullable Verdict verdict(Position position, Ruling.@Nullable Verdict earlier) {
    Ruling.Verdict given = verdicts.get(position);
    return given == null || given.isRetry() ? earlier : after(earlier, given);
  }

  boolean retries(Position position) {
    Ruling.Verdict given = verdicts.get(position);
    return given != null && given.isRetry();
  }

  boolean replaces(Position position) {
    Ruling.Verdict given = verdicts.get(position);
    return given != null && !given.input().isEmpty();
  }

  /** What holds once a verdict has been given on top of another. */
  public static Ruling.Verdict after(Ruling.@Nullable Verdict earlier, Ruling.Verdict given) {
    if (earlier != null && given.isRetry()) {
      return earlier;
    }
    return earlier != null && given.choice() == Ruling.Choice.KEEP && given.input().isEmpty()
        ? new Ruling.Verdict(given.action(), given.choice(), earlier.input(), given.seen())
        : given;
  }
}
