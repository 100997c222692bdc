package dev.unpick.core.repair;

import dev.unpick.core.exec.Source;
import dev.unpick.core.exec.Suspended;
import dev.unpick.core.history.Terms;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Trigger;
import dev.unpick.model.history.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The data as an action sees it at its position in a draft. Wherever this epoch has changed
 * nothing, what the published run saw still holds, and no history is searched.
 */
final class DraftSource implements Source {
  /** Past this many reads, searching them for a hint costs more than the index. */
  private static final int MAX_HINTS = 32;

  /**
   * A search that pauses starts the run again. With more replaced cells than are remembered, that
   * would never end, so the later ones are searched in one go.
   */
  private static final int MAX_PAUSED_CELLS = 64;

  private final Desk desk;
  private final Action action;
  private final ToLongBiFunction<String, String> serials;
  private final Position position;
  private final Reads published;
  private final List<Write> publishedWrites;
  private final Map<RowRef, Write> writesByRow = new HashMap<>();
  private int replacedCells;

  /** For a run that is thrown away, and so takes no serial number. */
  DraftSource(Desk desk, Revised stored) {
    this(desk, stored, (sequence, _) -> desk.parts().serials().peek(sequence, 0));
  }

  /** The function gives a serial number by its sequence and name. */
  DraftSource(Desk desk, Revised stored, ToLongBiFunction<String, String> serials) {
    this.desk = desk;
    this.serials = serials;
    action = stored.action();
    position = action.position();
    published = stored.current().reads();
    publishedWrites = stored.current().writes();
  }

  private boolean isUntouched(RowRef row, long cells) {
    return desk.drafts().lastChange(row, cells, position) == null;
  }

  @Override
  public Value cell(RowRef row, int cell) {
    Value seen = published.rows().size() <= MAX_HINTS ? published.cell(row, cell) : null;
    if (seen != null && isUntouched(row, Cells.bit(cell))) {
      return seen;
    }
    return desk.values().before(row, cell, position);
  }

  @Override
  public Value replaced(RowRef row, int cell) {
    if (++replacedCells == MAX_PAUSED_CELLS) {
      desk.values().liftLimit();
    }
    if (writesByRow.isEmpty()) {
      publishedWrites.forEach(write -> writesByRow.put(write.row(), write));
    }
    Write write = writesByRow.get(row);
    return write != null
            && !write.dormant()
            && write.sets(cell)
            && isUntouched(row, Cells.bit(cell))
        ? write.before().get(cell)
        : cell(row, cell);
  }

  @Override
  public boolean atLeast(RowRef row, int cell, long floor) {
    Reads.Guard seen =
        published.guards().size() <= MAX_HINTS ? published.guardImplying(row, cell, floor) : null;
    if (seen != null && isUntouched(row, Cells.bit(cell))) {
      return seen.held();
    }
    return cell(row, cell).count() >= floor;
  }

  @Override
  public List<String> keys(int table, String from, String to, int limit) {
    List<String> seen = published.keys(table, from, to, limit);
    if (seen != null && isUntouched(Terms.range(table, from), Cells.EXISTENCE)) {
      return seen;
    }
    return desk.parts()
        .rows()
        .pastKeys(
            table,
            from,
            to,
            limit,
            row -> desk.values().before(row, 0, position).equals(Value.Flag.TRUE));
  }

  @Override
  public Position readPoint(int partition, RowRef row) {
    return Objects.requireNonNullElse(action.run().reads().lookupPoint(partition, row), position);
  }

  @Override
  public Value remote(int partition, RowRef row, Position point, int cell) {
    Value recorded = published.remote(partition, row, point, cell);
    Value value = desk.remote().at(partition, new Cell(row, cell), point, recorded);
    if (value == null) {
      desk.messenger().send(partition, new Message.Ask(position, row, Cells.bit(cell), point));
      throw new Suspended();
    }
    return value;
  }

  @Override
  public long serial(String sequence, String name) {
    return serials.applyAsLong(sequence, name);
  }

  /** The first of some reads that would now come out differently, or null if they all hold. */
  Trigger.@Nullable Read firstChange(Reads reads) {
    int here = desk.parts().id();
    @SuppressWarnings("ReferenceEquality") // Only a shortcut.
    boolean asPublished = reads.rows() == published.rows();
    for (Reads.Local read : reads.rows()) {
      long suspect = asPublished && isUntouched(read.row(), read.mask()) ? 0 : read.mask();
      for (; suspect != 0; suspect &= suspect - 1) {
        int cell = Cells.first(suspect);
        if (!cell(read.row(), cell).equals(read.values().get(cell))) {
          return new Trigger.Read(here, read.row(), cell, position);
        }
      }
    }
    for (Reads.Guard guard : reads.guards()) {
      if (refresh(guard).held() != guard.held()) {
        return new Trigger.Read(here, guard.row(), guard.cell(), position);
      }
    }
    for (Reads.Scan scan : reads.scans()) {
      String key =
          firstDifference(
              scan.keys(), keys(scan.table(), scan.from(), scan.to(), scan.keys().size() + 1));
      if (key != null) {
        return new Trigger.Read(here, new RowRef(scan.table(), key), 0, position);
      }
    }
    return firstChange(reads.remotes());
  }

  Trigger.@Nullable Read firstChange(List<Reads.Remote> remotes) {
    for (Reads.Remote read : remotes) {
      long changed = refresh(read).values().differences(read.values());
      if (changed != 0) {
        return new Trigger.Read(read.partition(), read.row(), Cells.first(changed), read.point());
      }
    }
    return null;
  }

  private static @Nullable String firstDifference(List<String> one, List<String> other) {
    for (int i = 0; i < Math.min(one.size(), other.size()); i++) {
      int order = one.get(i).compareTo(other.get(i));
      if (order != 0) {
        return order < 0 ? one.get(i) : other.get(i);
      }
    }
    if (one.size() == other.size()) {
      return null;
    }
    return one.size() > other.size() ? one.get(other.size()) : other.get(one.size());
  }

  /** The same reads, with what they would now see. */
  Reads refresh(Reads reads) {
    return new Reads(
        reads.rows().stream().map(this::refresh).toList(),
        reads.guards().stream().map(this::refresh).toList(),
        reads.scans().stream()
            .map(
                scan ->
                    new Reads.Scan(
                        scan.table(),
                        scan.from(),
                        scan.to(),
                        keys(scan.table(), scan.from(), scan.to(), Integer.MAX_VALUE)))
            .toList(),
        reads.remotes().stream().map(this::refresh).toList());
  }

  /** The published reads with their drafted values, as far as those are known without asking. */
  Reads peek() {
    return new Reads(
        published.rows().stream().map(this::refresh).toList(),
        List.of(),
        published.scans(),
        published.remotes().stream().map(this::peek).toList());
  }

  private Reads.Remote peek(Reads.Remote read) {
    return read.with(
        read.mask(),
        Cells.gather(
            read.mask(),
            cell -> {
              Value recorded = read.values().get(cell);
              return Objects.requireNonNullElse(
                  desk.remote()
                      .at(read.partition(), new Cell(read.row(), cell), read.point(), recorded),
                  recorded);
            }));
  }

  private Reads.Local refresh(Reads.Local read) {
    return new Reads.Local(
        read.row(), read.mask(), Cells.gather(read.mask(), cell -> cell(read.row(), cell)));
  }

  private Reads.Guard refresh(Reads.Guard guard) {
    return new Reads.Guard(
        guard.row(),
        guard.cell(),
        guard.floor(),
        atLeast(guard.row(), guard.cell(), guard.floor()));
  }

  private Reads.Remote refresh(Reads.Remote read) {
    return read.with(
        read.mask(),
        Cells.gather(
            read.mask(), cell -> remote(read.partition(), read.row(), read.point(), cell)));
  }
}
