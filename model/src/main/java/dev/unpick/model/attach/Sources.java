package dev.unpick.model.attach;

import java.util.List;

/**
 * What an entry shows of the rows that rules read.
 *
 * @param tables the ids of those among its own that rules read
 * @param seen rows that it did not write whole, so that their cells may be unknown so far
 * @param links its rows that are summed, each with a parent that it has or had
 */
public record Sources(List<Long> tables, List<RowChange> seen, List<Link> links) {
  public static final Sources NONE = new Sources(List.of(), List.of(), List.of());

  public record Link(RowName parent, RowName child) {}
}
