package dev.unpick.replication;

import java.util.List;
import java.util.Set;

/**
 * Enough of a log to tell where it parts from another, also once its entries have been dropped.
 *
 * @param lineage as its folder has it
 * @param reigns by the index of their start. Any may be missing, which makes logs seem to share
 *     less than they do.
 */
public record LogHistory(long lineage, Position last, List<CommittedTerm> reigns) {

  /** Whether these cannot both be from one history, or lack the proof that an old log needs. */
  public static boolean contradict(List<CommittedTerm> some, List<CommittedTerm> others) {
    return beginsTooEarly(some, others)
        || beginsTooEarly(others, some)
        || isUnproven(some, others)
        || isUnproven(others, some)
        || cross(recorded(some), recorded(others));
  }

  private static boolean beginsTooEarly(List<CommittedTerm> some, List<CommittedTerm> others) {
    return others.stream()
        .filter(old -> old.start().index() == 0)
        .anyMatch(
            old -> recorded(some).stream().anyMatch(it -> it.start().term() <= old.start().term()));
  }

  /** A log from before reigns fits another only if one of them has the other's last old data. */
  private static boolean isUnproven(List<CommittedTerm> some, List<CommittedTerm> others) {
    if (!predatesReigns(some) || others.isEmpty()) {
      return false;
    }
    List<CommittedTerm> own = some.stream().filter(CommittedTerm::isSample).toList();
    List<CommittedTerm> theirs = others.stream().filter(CommittedTerm::isSample).toList();
    return own.stream().anyMatch(one -> theirs.stream().anyMatch(one::hasOtherData))
        || !(reaches(own, theirs) || reaches(theirs, own));
  }

  static boolean predatesReigns(List<CommittedTerm> reigns) {
    return !reigns.isEmpty() && !reigns.getLast().isRecorded();
  }

  /** Samples are newest first. A log without data has its last in the snapshot, or before that. */
  private static boolean reaches(List<CommittedTerm> samples, List<CommittedTerm> others) {
    for (CommittedTerm other : others) {
      if (samples.stream().anyMatch(it -> it.start().equals(other.start()))) {
        return true;
      }
      if (other.hasData()) {
        return false;
      }
    }
    return false;
  }

  private static List<CommittedTerm> recorded(List<CommittedTerm> reigns) {
    return reigns.stream().filter(CommittedTerm::isRecorded).toList();
  }

  private static boolean cross(List<CommittedTerm> some, List<CommittedTerm> others) {
    int next = 0;
    for (CommittedTerm reign : some) {
      while (next < others.size() && others.get(next).start().index() < reign.start().index()) {
        next++;
      }
      // One that fits between its two neighbours there fits all the rest.
      if ((next > 0 && reign.contradicts(others.get(next - 1)))
          || (next < others.size() && reign.contradicts(others.get(next)))) {
        return true;
      }
    }
    return false;
  }

  /** Whether Raft can bring the two together, and drop nothing that has committed. */
  public boolean fits(LogHistory other) {
    return lineage == other.lineage && !contradict(reigns, other.reigns);
  }

  /** How many entries at the end of this log the other may lack. Any of them may have committed. */
  public long entriesBeyond(LogHistory other) {
    Set<CommittedTerm> theirs = Set.copyOf(recorded(other.reigns));
    return last.index()
        - reigns.reversed().stream()
            .filter(theirs::contains)
            .findFirst()
            .map(shared -> Math.min(endOf(shared), other.endOf(shared)))
            .orElse(0L);
  }

  /** The last index at which this log is known to have an entry of that reign. */
  private long endOf(CommittedTerm reign) {
    long term = reign.start().term();
    if (last.term() == term) {
      return last.index();
    }
    return reigns.stream()
        .filter(next -> next.priorTerm() == term || next.start().term() == term + 1)
        .mapToLong(next -> next.start().index() - 1)
        .findFirst()
        .orElse(reign.start().index());
  }
}
