package dev.unpick.core.history;

import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;

/** Since when every leader of a partition has had the code that this one has. */
public final class LoadedCode {
  private static final Codec<Mark> MARK =
      new Codec<>(
          (out, mark) -> out.fixed(mark.fingerprint).number(mark.since).number(mark.firstBatch),
          in -> new Mark(in.fixed(), in.number(), in.number()));

  private final long since;

  /** Each leader leaves a mark with its first batch, except those of 0.2.0 and earlier. */
  private record Mark(long fingerprint, long since, long firstBatch) {}

  public LoadedCode(Staging staging, Clock clock, long fingerprint) {
    var fresh = new Mark(fingerprint, clock.read(), staging.openBatch());
    var register = staging.register(Spaces.META, 'L', MARK, fresh);
    Mark last = register.get();
    boolean unbroken =
        last.fingerprint == fingerprint
            && Staging.areOfOneTerm(last.firstBatch, staging.store().lastBatch());
    since = unbroken ? last.since : fresh.since;
    register.setLazily(new Mark(fingerprint, since, fresh.firstBatch));
  }

  /** Whether it is certain that no other code has run the action at a position. */
  public boolean ran(Position action) {
    return action.clock() > since;
  }
}
