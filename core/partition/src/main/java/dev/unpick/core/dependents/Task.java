package dev.unpick.core.dependents;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Lead;
import dev.unpick.model.api.Lead.Source;
import dev.unpick.model.history.Reads;
import java.util.Map;

/** One step of a {@link DependentSearch}, which reads a record or two. */
sealed interface Task {
  record Follow(Lead lead) implements Task {}

  record Visit(Position action, Source source) implements Task {}

  /**
   * Follows each of some written cells up to its next set, which comes after a position.
   *
   * @param swings by cell, how far the write could move each counter whose guards matter
   */
  record NextSets(
      RowRef row,
      long cells,
      Map<Integer, Long> swings,
      Position from,
      Position after,
      Source source)
      implements Task {}

  /** Finds the scans that could have met a row which was made or deleted. */
  record Scans(RowRef row, Position from, Source source) implements Task {}

  /** Visits an action that the index has in a span, and goes on to the next, up to an end. */
  record Reader(Mark.Span span, Position action, Position end, Sought sought, Source source)
      implements Task {}

  /** The index is a hint. This is what an action must have read. */
  sealed interface Sought {
    boolean isIn(Reads reads);
  }

  record RowRead(RowRef row, long cells) implements Sought {
    @Override
    public boolean isIn(Reads reads) {
      return reads.rows().stream()
          .anyMatch(read -> (read.mask() & cells) != 0 && read.row().equals(row));
    }
  }

  record LookUp(Lead.LookUps lead) implements Sought {
    @Override
    public boolean isIn(Reads reads) {
      return reads.remotes().stream()
          .anyMatch(
              read ->
                  !read.cited()
                      && read.partition() == lead.owner()
                      && read.row().equals(lead.row())
                      && (read.mask() & lead.cells()) != 0
                      && lead.from().isBefore(read.point())
                      && !lead.until().isBefore(read.point()));
    }
  }

  record Scan(int table) implements Sought {
    @Override
    public boolean isIn(Reads reads) {
      return reads.scans().stream().anyMatch(scan -> scan.table() == table);
    }
  }

  record Guard(RowRef row, int cell) implements Sought {
    @Override
    public boolean isIn(Reads reads) {
      return reads.guards().stream()
          .anyMatch(guard -> guard.cell() == cell && guard.row().equals(row));
    }
  }
}
