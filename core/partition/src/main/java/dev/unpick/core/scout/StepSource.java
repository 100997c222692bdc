package dev.unpick.core.scout;

import dev.unpick.core.exec.Source;
import dev.unpick.core.exec.Suspended;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The data as a scout sees it: the rows that it follows, and otherwise what the step's run saw. */
final class StepSource implements Source {
  private final ScoutState scoutState;
  private final int partition;
  private final Position position;
  private final Run published;
  private @Nullable RowRef missing;
  private int hops;
  private final boolean followsLookUps;
  private final List<Reads.Remote> predicted = new ArrayList<>();

  StepSource(ScoutState scoutState, Signal.Step step, boolean followsLookUps) {
    this.followsLookUps = followsLookUps;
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
    return Objects.requireNonNullElse(published.reads().lookupPoint(source, row), position);
  }

  @Override
  public Value remote(int source, RowRef row, Position point, int cell) {
    Value drafted = orSuspend(published.reads().lookedUp(source, row, cell));
    ScoutState.Row followed = followsLookUps ? scoutState.row(source, row, position) : null;
    var version = followed == null ? null : followed.versions.lowerEntry(point);
    if (version == null) {
      return drafted;
    }
    Cells values = version.getValue().values().only(Cells.bit(cell));
    predicted.add(new Reads.Remote(source, row, point, Cells.bit(cell), values, false));
    hops = Math.max(hops, version.getValue().hops() + (values.get(cell).equals(drafted) ? 0 : 1));
    return values.get(cell);
  }

  /** The look-ups that have got their values from the scout's own replay. */
  List<Reads.Remote> predicted() {
    return predicted;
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
