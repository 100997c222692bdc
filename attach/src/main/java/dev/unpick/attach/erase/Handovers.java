package dev.unpick.attach.erase;

import dev.unpick.attach.erase.Sought.Referred;
import dev.unpick.attach.journal.Spans.Spot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Where, within one transaction, a value that children refer to has passed from one parent to
 * another. A cascade's deletes follow their parent's, so children are the last holder's until the
 * next has arrived.
 */
final class Handovers {
  private final Map<Referred, Spot> nextArrival = new HashMap<>();
  private final Map<Referred, Set<Spot>> handovers = new HashMap<>();

  /** Some places at which an erased row held each value. */
  private final Map<Referred, Set<Spot>> held = new HashMap<>();

  /** Takes a parent's inserts and deletes, the last first. They may be shown again. */
  void take(Referred value, Spot spot, boolean arrives) {
    if (value.isSought() && !held.containsKey(value)) {
      heldAt(value, Spot.LAST);
    }
    Spot arrival = arrives ? nextArrival.put(value, spot) : nextArrival.remove(value);
    if (!arrives && arrival != null && spot.isBefore(arrival)) {
      handovers.computeIfAbsent(value, _ -> new HashSet<>()).add(arrival);
    }
  }

  /** Returns whether that is new. */
  boolean heldAt(Referred value, Spot spot) {
    return held.computeIfAbsent(value, _ -> new HashSet<>()).add(spot);
  }

  /** Whether a child with a value, at some place, belongs to a row that is not erased. */
  boolean isAnothers(Referred value, Spot child) {
    Set<Spot> between = handovers.get(value);
    return between != null
        && held.getOrDefault(value, Set.of()).stream()
            .allMatch(
                parent ->
                    between.stream().anyMatch(it -> child.isBefore(it) != parent.isBefore(it)));
  }
}
