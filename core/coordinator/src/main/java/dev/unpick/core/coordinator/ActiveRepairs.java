package dev.unpick.core.coordinator;

import dev.unpick.core.control.IdRuns;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain Repair#isActive active} repairs, as they were last saved. A fleet's answers can
 * be tens of thousands that only wait for their turns, and neither a step nor an order looks at
 * those.
 */
final class ActiveRepairs {
  /** Those that have their turn come first, and the rest in the order of approval. */
  private record Place(boolean isQueued, long approval, boolean onlyAnswers, long id) {
    static final Comparator<Place> ORDER =
        Comparator.comparing(Place::isQueued)
            .thenComparingLong(Place::approval)
            .thenComparing(Place::onlyAnswers)
            .thenComparingLong(Place::id);
  }

  private final Map<Long, Repair> all = new TreeMap<>();
  private final Map<Long, Repair> inHand = new TreeMap<>();
  private final Map<Long, Repair> blocking = new TreeMap<>();
  private final NavigableMap<Place, Repair> approved = new TreeMap<>(Place.ORDER);
  private final Map<Long, Place> places = new HashMap<>();

  /** All whose revocation would void an approval that this leader has seen. */
  private final Set<String> approvers = new HashSet<>();

  private IdRuns openIds = IdRuns.NONE;

  /** Returns whether it has become active, or has ceased to be. */
  boolean note(Repair repair) {
    boolean wasActive = all.containsKey(repair.id);
    Phase phase = repair.phase();
    keep(all, repair, repair.isActive());
    keep(inHand, repair, repair.isActive() && !onlyWaits(repair));
    keep(blocking, repair, phase.isOpen() && repair.blockedMicros == 0);
    openIds = openIds.with(repair.id, phase.isOpen());
    repair.approved.approvers().forEach(name -> approvers.addAll(Authority.withDelegators(name)));
    Place before = places.remove(repair.id);
    if (before != null) {
      approved.remove(before);
    }
    if (phase.isApproved()) {
      var place =
          new Place(
              phase == Phase.QUEUED,
              repair.approval,
              OrderConflicts.onlyAnswers(repair),
              repair.id);
      places.put(repair.id, place);
      approved.put(place, repair);
    }
    return wasActive != repair.isActive();
  }

  private static void keep(Map<Long, Repair> index, Repair repair, boolean belongs) {
    var _ = belongs ? index.put(repair.id, repair) : index.remove(repair.id);
  }

  private static boolean onlyWaits(Repair repair) {
    return repair.phase() == Phase.QUEUED
        && repair.kind == Repair.Kind.ORDERED
        && repair.attempt == null
        && repair.hold == Repair.Hold.NONE
        && repair.needed == null
        && !repair.awaitsRelapses
        && !repair.isUnconfirmed()
        && repair.unfinishedIn.isEmpty()
        && !OutdatedPlans.letsIn(repair);
  }

  @Nullable Repair find(long id) {
    return all.get(id);
  }

  /** Oldest first, as are the others unless they say otherwise. */
  List<Repair> all(Predicate<Repair> wanted) {
    return matching(all.values(), wanted);
  }

  /** Leaves out the orders that only wait for their turns, and let nobody in. */
  List<Repair> inHand(Predicate<Repair> wanted) {
    return matching(inHand.values(), wanted);
  }

  /** At least those that a principal has approved, or one to whom it has delegated. */
  List<Repair> approvedThrough(String principal) {
    return approvers.contains(principal) ? all(_ -> true) : List.of();
  }

  /** The open ones whose blocks, if they have any, are not confirmed. */
  List<Repair> blocking(Predicate<Repair> wanted) {
    return matching(blocking.values(), wanted);
  }

  private static List<Repair> matching(Collection<Repair> repairs, Predicate<Repair> wanted) {
    return repairs.isEmpty() ? List.of() : repairs.stream().filter(wanted).toList();
  }

  /** In the order of their turns. It is a view, so save none while going through it. */
  SequencedCollection<Repair> approved() {
    return approved.sequencedValues();
  }

  IdRuns openIds() {
    return openIds;
  }
}
