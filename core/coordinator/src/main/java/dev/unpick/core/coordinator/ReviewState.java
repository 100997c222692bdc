package dev.unpick.core.coordinator;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.unpick.core.review.ReviewMessage.Outcome;
import dev.unpick.core.review.ReviewScope;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the coordinator stores of one kind of review, beside the partitions' counts. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class ReviewState {
  /** It rises with each change. */
  long serial;

  /** See {@link CoordinatorState#losses}. A review counts only until the next loss. */
  long losses;

  /** The last review that has begun. */
  @Nullable ReviewScope scope;

  /** Whether its search goes on. */
  boolean isOpen;

  /** A digest of how many steps had ended where, when it began. */
  long stepsEnded;

  /** The partitions with sources. */
  TreeSet<Integer> asked = new TreeSet<>();

  /** Those that have been silent since it began, and had last reported no sources. */
  TreeSet<Integer> presumedEmpty = new TreeSet<>();

  /** The last, which may be of the review before. */
  @Nullable Outcome outcome;

  /** The partitions for which that is only partial, since absent ones may lead to them. */
  TreeSet<Integer> withinReach = new TreeSet<>();

  /** Those that it has presumed to be empty. It does not hold for them until they say so. */
  TreeSet<Integer> passedOver = new TreeSet<>();

  /** By partition whose share of the search did not fit into its memory, its leader's tenure. */
  TreeMap<Integer, Long> gaveUp = new TreeMap<>();

  /** By absent partition that a search has waited for, since when it has been silent. */
  TreeMap<Integer, Long> awaitedSince = new TreeMap<>();

  /** The longest such absence that has ended since a search last did. */
  long longestAbsence;
}
