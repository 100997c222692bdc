package dev.unpick.core.scout;

import dev.unpick.core.exec.Source;
import dev.unpick.core.exec.Suspended;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Run;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The data as a scout sees it: the rows that it follows, and otherwise what the step's run saw. */
final class StepSource implements Source {
  private final ScoutState scoutState;
  private final int partition;
  private final Position position;
  private final Run published;
  private @Nullable RowRef missing;
  private int hops;

  StepSource(ScoutState scoutState, Signal.Step step) {
    this.scoutState = scoutState;
    partition = step.partition();
    position = step.action().position();
    published = step.action().run();
  }

  /** After a suspension, the row to ask for. Null if it was something that a scout cannot get. */
  @Nullable RowRef missing() {
    return missing;
  }

  /** The most {@link ScoutState.Row#hops} of the rows that have been read. */
  int hops() {
    return hops;
  }

  @Override
  public Value cell(RowRef row, int cell) {
    ScoutState.Row followed = scoutState.row(partition, row, position);
    if (followed != null) {
      hops = Math.max(hops, followed.hops);
      return followed.values.get(cell);
    }
    Value seen = published.reads().cell(row, cell);
    if (seen == null) {
      missing = row;
    }
    return orSuspend(seen);
  }

  @Override
  public boolean atLeast(RowRef row, int cell, long floor) {
    return cell(row, cell).count() >= floor;
  }

  @Override
  public List<String> keys(int table, String from, String to, int limit) {
    return orSuspend(published.reads().keys(table, from, to, limit));
  }

  @Override
  public Position readPoint(int source, RowRef row) {
    return position;
  }

  @Override
  public Value remote(int source, RowRef row, Position point, int cell) {
    return orSuspend(published.reads().lookedUp(source, row, cell));
  }

  @Override
  public long serial(String sequence, String name) {
    return orSuspend(published.serial(sequence, name)).number();
  }

  private static <T> T orSuspend(@Nullable T recorded) {
    if (recorded == null) {
      throw new Suspended();
    }
    return recorded;
  }
}
