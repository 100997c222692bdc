package dev.unpick.core.replay;

import dev.unpick.core.revocation.Revocations;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.StoreReader;
import org.jspecify.annotations.Nullable;

/** The rulings under which an epoch replays, at one moment. */
public record RulingSet(long repair, String service, Revocations revocations, boolean hasVerdicts) {
  /** Their tag in the epoch's space. There may be a million, so they are not held in memory. */
  public static final char VERDICTS = 'v';

  boolean revokes(Action action) {
    return revocations.revokes(service, action);
  }

  /**
   * What this repair has ruled about an action, as far as the store has it. Each verdict is
   * followed by a visit that finds it.
   */
  Ruling.@Nullable Verdict given(StoreReader store, long epoch, Position position) {
    byte[] stored =
        hasVerdicts
            ? store.get(Spaces.ofEpoch(epoch), Staging.tagged(VERDICTS, Keys.of(position)))
            : null;
    return stored == null ? null : HistoryCodec.VERDICT.decode(stored);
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
