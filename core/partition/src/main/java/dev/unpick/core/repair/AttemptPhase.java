package dev.unpick.core.repair;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Where one partition is with one attempt at a repair. An attempt may be closed in any phase. */
public enum AttemptPhase {
  /** It publishes nothing, and refuses no write. */
  DRAFTING,
  /** It publishes what the coordinator's frontier has passed. */
  APPLYING,
  /**
   * It was given up half published. It makes its own frontier, and neither sends nor takes
   * messages.
   */
  ENDING_ALONE;

  private static final Codec<AttemptPhase> CODEC =
      new Codec<>(Encoder::constant, in -> in.constant(List.of(values())));

  public static Register<AttemptPhase> stored(Staging staging, long epoch) {
    return staging.register(Spaces.ofEpoch(epoch), Tables.Epoch.PHASE, CODEC, DRAFTING);
  }

  private Set<AttemptPhase> successors() {
    return switch (this) {
      case DRAFTING -> EnumSet.of(APPLYING);
      case APPLYING -> EnumSet.of(ENDING_ALONE);
      case ENDING_ALONE -> EnumSet.noneOf(AttemptPhase.class);
    };
  }

  /** Returns the next phase, and throws unless the move is legal. */
  AttemptPhase to(AttemptPhase next) {
    if (!successors().contains(next)) {
      throw new IllegalStateException("An attempt cannot go from " + this + " to " + next);
    }
    return next;
  }

  boolean publishes() {
    return this != DRAFTING;
  }
}
