package dev.unpick.core.review;

import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Lead;
import dev.unpick.model.history.Run;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which of a partition's changed effects hang on something that is still open.
 *
 * @param epoch it speaks for the changes up to this one
 * @param stoppable the repairs of {@link ReviewScope#stoppable}
 * @param sources by action, one of the things that it hangs on
 * @param addressees the same by {@link #digestOf addressee}, for effects that have not changed too
 * @param tellingOfLeft by addressee, the effects that hang on a step which was left
 */
public record Review(
    long epoch,
    List<Long> stoppable,
    Extent extent,
    Map<Position, Lead.Source> sources,
    Map<Long, Lead.Source> addressees,
    Map<Long, Set<EffectId>> tellingOfLeft) {
  public static final Review NONE =
      new Review(-1, List.of(), Extent.WHOLE, Map.of(), Map.of(), Map.of());

  public static String addresseeOf(Run.Effect effect) {
    return effect.kind() + " " + effect.reference();
  }

  /** A stored review may outlast an erasure, so it names nobody. A collision only holds more. */
  public static long digestOf(String addressee) {
    return Hashes.of(0, addressee);
  }

  public static boolean haveTwoAddressees(Run.@Nullable Effect one, Run.@Nullable Effect other) {
    return one != null && other != null && !addresseeOf(one).equals(addresseeOf(other));
  }

  /** What an effect can hang on. */
  public enum Kind {
    /** Actions that await a decision. */
    DECISIONS,
    /** Outside effects that a repair has yet to put right. Only messages hang on those. */
    STEPS
  }

  /** How much the search has seen. */
  public enum Extent {
    WHOLE,
    /** It needed a partition that is down and may lead here, so everything waits. */
    PARTIAL,
    /** It was given up, so everything waits. */
    TOO_FAR
  }
}
