package dev.unpick.model.attach;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an entry shows of the rows that rules read.
 *
 * @param tables the ids of those among its own that rules read
 * @param seen rows that it did not write whole, so that their cells may be unknown so far
 * @param links its rows that are summed, each with a parent that it has or had
 * @param partial true if its sums may have rows that neither it nor an earlier entry shows
 * @param reaches for an undo, the earliest entry that it was about
 */
public record Sources(
    List<Long> tables,
    List<RowChange> seen,
    List<Link> links,
    @Nullable Boolean partial,
    @Nullable Long reaches) {
  public static final Sources NONE = new Sources(List.of(), List.of(), List.of(), null, null);

  public record Link(RowName parent, RowName child) {}
}
