package dev.unpick.core.replay;

import dev.unpick.core.exec.ActionSize;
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
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The data as an action sees it at its position in a draft. Wherever this epoch has changed
 * nothing, what the published run saw still holds, and no history is searched.
 */
final class DraftSource implements Source {
  /** Past this many, a map finds a read sooner than a pass does. */
  private static final int FEW = 8;

  /** Past this many guards, searching them for a hint costs more than the index. */
  private static final int MAX_GUARD_HINTS = 32;

  private final KeyView view;
  private final Setting setting;
  private final Action action;
  private final Position position;
  private final Run run;
  private final Reads published;
  private final Reads hints;
  private final Lineage lineage;
  private final SerialGrant.Kind kind;
  private final List<SerialGrant> serials;
  private @Nullable SerialDraw draw;
  private RemoteValues.@Nullable Steady remotes;
  private @Nullable Map<RowRef, Reads.Local> readsByRow;

  /** The serial numbers are those that earlier replays of it were granted. */
  DraftSource(KeyView view, Lineage lineage, SerialGrant.Kind kind, List<SerialGrant> serials) {
    this.lineage = lineage;
    Revised stored = lineage.own();
    this.kind = kind;
    this.view = view;
    this.serials = serials;
    setting = view.setting;
    action = stored.action();
    position = action.position();
    run = stored.current();
    published = run.reads();
    hints = setting.trustsReads() && !view.draft.isRebased(position) ? published : Reads.NONE;
  }

  /** For a run that is thrown away, and so takes no serial number. */
  DraftSource forThrowaway() {
    return forThrowaway(List.of());
  }

  /** The same, for a run that is to get the numbers of an earlier one. */
  DraftSource forThrowaway(List<Run.Serial> issued) {
    var grants = new ArrayList<SerialGrant>();
    issued.forEach(serial -> grants.add(new SerialGrant(serial, SerialGrant.Kind.PEEKED)));
    grants.addAll(serials);
    var other = new DraftSource(view, lineage, SerialGrant.Kind.PEEKED, grants);
    other.remotes = remotes();
    return other;
  }

  /** A new run of the action, with its calls in their places. */
  Run place(Run replay) {
    return lineage.place(replay);
  }

  private RemoteValues.Steady remotes() {
    if (remotes == null) {
      remotes = setting.remote().steady(view.bench.store, position);
    }
    return remotes;
  }

  @Override
  public Value cell(RowRef row, int cell) {
    return view.value(row, cell, position, () -> publishedCell(row, cell));
  }

  /** What history has in a cell just before the action. */
  Value publishedCell(RowRef row, int cell) {
    Value seen = seen(row, cell);
    if (seen != null) {
      return seen;
    }
    Write write = publishedWrite(row);
    return write != null && write.sets(cell)
        ? write.before().get(cell)
        : view.publishedValue(row, cell, position);
  }

  private @Nullable Value seen(RowRef row, int cell) {
    if (hints.rows().size() <= FEW) {
      return hints.cell(row, cell);
    }
    if (readsByRow == null) {
      readsByRow = new HashMap<>();
      for (Reads.Local read : hints.rows()) {
        readsByRow.putIfAbsent(read.row(), read);
      }
    }
    Reads.Local read = readsByRow.get(row);
    return read != null && Cells.has(read.mask(), cell) ? read.values().get(cell) : null;
  }

  /** The write to a row that takes effect in history. */
  @Nullable Write publishedWrite(RowRef row) {
    return run.write(row);
  }

  @Override
  public Value replaced(RowRef row, int cell) {
    return cell(row, cell);
  }

  @Override
  public @Nullable String whyTooLarge(Run replay) {
    int written = replay.longestWritten();
    int longest = Math.max(setting.history().longestText(), view.bench.longestText);
    if (written > longest) {
      // History hears of it only when the job is merged.
      view.bench.longestText = written;
      view.bench.findings.add(new Finding.WroteText(written));
    }
    String excess =
        ActionSize.excess(
            replay, this, setting.schema()::texts, longest, setting.executor().actionBytes());
    return excess == null || ActionSize.onlyShrinksARow(replay, this, setting.schema()::texts)
        ? null
        : excess;
  }

  @Override
  public boolean atLeast(RowRef row, int cell, long floor) {
    Reads.Guard seen =
        hints.guards().size() <= MAX_GUARD_HINTS ? hints.guardImplying(row, cell, floor) : null;
    if (seen != null && view.isUnchanged(row, cell, position)) {
      return seen.held();
    }
    return cell(row, cell).count() >= floor;
  }

  @Override
  public List<String> keys(int table, String from, String to, int limit) {
    List<String> seen = hints.keys(table, from, to, limit);
    if (seen != null && view.isUnchanged(Terms.range(table, from), 0, position)) {
      return seen;
    }
    return view.draft
        .scans(table, position)
        .keys(
            from,
            to,
            limit,
            position,
            scanCovering(table, from),
            row -> publishedCell(row, 0),
            view);
  }

  private Reads.@Nullable Scan scanCovering(int table, String key) {
    for (Reads.Scan scan : hints.scans()) {
      if (scan.table() == table
          && scan.from().compareTo(key) <= 0
          && key.compareTo(scan.to()) < 0) {
        return scan;
      }
    }
    return null;
  }

  @Override
  public Position readPoint(int partition, RowRef row) {
    return action.readPoint(partition, row);
  }

  @Override
  public Value remote(int partition, RowRef row, Position point, int cell) {
    Value recorded = published.remote(partition, row, point, cell);
    Value value = remotes().at(partition, row, cell, point, recorded, view::valueAt);
    if (value == null) {
      pauseIfGuessed();
      var ask = new Message.Ask(position, row, Cells.bit(cell), point);
      view.bench.findings.add(new Finding.Send(partition, ask));
      var asked = new Reads.Remote(partition, row, point, ask.cells(), Cells.EMPTY, false);
      view.bench.learned.replayed(action, run, Reads.NONE.citing(List.of(asked)));
      throw new Suspended();
    }
    return value;
  }

  @Override
  public long serial(String sequence, String name) {
    if (draw == null) {
      draw = new SerialDraw(view, lineage.past().action(), kind, serials);
    }
    return draw.number(sequence, name);
  }

  /** Call it after each run, which may have gone on with serial numbers that are only guesses. */
  void pauseIfGuessed() {
    if (draw != null) {
      draw.pauseIfGuessed();
    }
  }

  /** The first of some reads that would now come out differently, or null if they all hold. */
  Trigger.@Nullable Read firstChange(Reads reads) {
    int here = setting.partition();
    @SuppressWarnings("ReferenceEquality") // Only a shortcut.
    boolean asPublished = reads.rows() == hints.rows();
    for (Reads.Local read : reads.rows()) {
      DraftRow drafted = view.draft.find(read.row());
      long suspect =
          read.mask() & (!asPublished ? Cells.ALL : drafted == null ? 0 : drafted.changed);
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
    var changed = new ChangedValues(this);
    return new Reads(
        reads.rows().stream().map(changed::refresh).toList(),
        reads.guards().stream().map(this::refresh).toList(),
        reads.scans().stream().map(this::refresh).toList(),
        reads.remotes().stream().map(changed::refresh).toList());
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
                  setting
                      .remote()
                      .steady(view.bench.store, position)
                      .at(
                          read.partition(),
                          read.row(),
                          cell,
                          read.point(),
                          recorded,
                          view::valueAt),
                  recorded);
            }));
  }

  private Reads.Local refresh(Reads.Local read) {
    return new Reads.Local(
        read.row(), read.mask(), Cells.gather(read.mask(), cell -> cell(read.row(), cell)));
  }

  /** One key more than it found shows that it no longer holds, however many there are now. */
  private Reads.Scan refresh(Reads.Scan scan) {
    int limit = scan.keys().size() + 1;
    List<String> keys = keys(scan.table(), scan.from(), scan.to(), limit);
    return new Reads.Scan(
        scan.table(), scan.from(), keys.size() == limit ? keys.getLast() + "\0" : scan.to(), keys);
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

  /** Every position that the action has had. */
  List<Position> places() {
    return lineage.positions();
  }

  /** Whether its action last ran at another position, which may be before its key's erasure. */
  boolean comesFromElsewhere() {
    return lineage.comesFromElsewhere();
  }
}
