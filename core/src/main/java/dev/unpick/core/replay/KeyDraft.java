package dev.unpick.core.replay;

import dev.unpick.core.history.CounterMarks;
import dev.unpick.core.history.Terms;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.RevisionEntry;
import dev.unpick.model.store.RevisionRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's draft of one key, since the key last switched: an entry for each action that it
 * changes, and a chain for each cell. One thread at a time has it. It can be dropped whenever no
 * job has, and be built again from its segments.
 */
public final class KeyDraft {
  final String key;
  final TreeMap<Position, Entry> entries = new TreeMap<>();
  private final Map<RowRef, Row> rows = new HashMap<>(4);

  final PastCache past = new PastCache();

  /** By table. */
  private final Map<Integer, ScanIndex> scans = new HashMap<>(0);

  /** The addresses of the large values that have been written, by their hashes. */
  final Map<Long, Long> largeValues = new HashMap<>(0);

  private Position last = Position.START;
  private Position first = Position.END;
  private boolean counters;
  private @Nullable List<Row> sorted;

  /**
   * What the draft makes of one action.
   *
   * @param address of its {@link RevisionEntry}, if it has one
   */
  record Entry(long address, int flags, List<Step> steps) {
    static final long NO_ADDRESS = -1;
    static final int REVISES = 1;
    static final int WAITS = 2;
    static final int CHANGES_EFFECTS = 4;
    static final int UNDECIDED = 8;
    static final int WAS_UNDECIDED = 16;
    static final int HAS_EFFECTS = 32;

    /** A plan stood in for one of its serial numbers. */
    static final int PREVIEWS = 64;

    /** Its revision is still an earlier release's, since it waits for an answer. */
    static final int INHERITED = 128;

    static final Codec<Entry> CODEC =
        new Codec<>(
            (out, e) -> out.signed(e.address).number(e.flags).list(e.steps, Step.CODEC.writer()),
            in -> new Entry(in.signed(), in.count(), in.list(Step.CODEC.reader())));

    boolean is(int anyFlag) {
      return (flags & anyFlag) != 0;
    }

    @Nullable RevisionRef ref(long epoch) {
      return address == NO_ADDRESS ? null : new RevisionRef(epoch, address, is(REVISES));
    }
  }

  /** The chains of a row that the draft changes, or whose counters it has looked into. */
  static final class Row {
    final RowRef ref;
    @Nullable Chain[] chains = {};

    /** The cells that have had a step. */
    long changed;

    CounterMarks.@Nullable Mark counterMark;

    Row(RowRef ref) {
      this.ref = ref;
    }

    @Nullable Chain find(int cell) {
      return cell < chains.length ? chains[cell] : null;
    }

    Chain chain(int cell) {
      if (cell >= chains.length) {
        chains = Arrays.copyOf(chains, cell + 1);
      }
      Chain chain = chains[cell];
      if (chain == null) {
        chain = new Chain();
        chains[cell] = chain;
      }
      return chain;
    }

    Segment.RowMark mark() {
      long wrong = 0;
      for (long rest = changed; rest != 0; rest &= rest - 1) {
        int cell = Cells.first(rest);
        wrong |= Step.differs(chain(cell).before(Position.END)) ? Cells.bit(cell) : 0;
      }
      return new Segment.RowMark(ref, wrong, changed);
    }
  }

  public KeyDraft(String key, List<byte[]> segments) {
    this.key = key;
    for (byte[] segment : segments) {
      for (var in = Segment.entries(segment); in.hasMore(); ) {
        put(in.position(), in.optional(Entry.CODEC.reader()));
      }
    }
  }

  /** How many things it holds, each of a few hundred bytes. */
  public int size() {
    int indexed = scans.isEmpty() ? 0 : scans.values().stream().mapToInt(ScanIndex::size).sum();
    return entries.size() + rows.size() + past.size() + indexed;
  }

  int rowCount() {
    return rows.size();
  }

  @Nullable Row find(RowRef row) {
    return rows.get(row);
  }

  Row row(RowRef row) {
    return rows.computeIfAbsent(row, Row::new);
  }

  /** The chain of a cell that has had a step. */
  @Nullable Chain changed(RowRef row, int cell) {
    Row known = rows.get(row);
    return known == null || !Cells.has(known.changed, cell) ? null : known.find(cell);
  }

  Stream<Row> changedRows() {
    return rows.values().stream().filter(row -> row.changed != 0);
  }

  /** The real rows that it has changed, after one in an order. It must not change any more. */
  List<Row> rowsAfter(@Nullable RowRef after, Comparator<RowRef> order) {
    if (sorted == null) {
      sorted = new ArrayList<>(2);
      for (Row row : rows.values()) {
        if (row.changed != 0 && !Terms.isRange(row.ref)) {
          sorted.add(row);
        }
      }
      sorted.sort((one, other) -> order.compare(one.ref, other.ref));
    }
    int from =
        after == null
            ? 0
            : 1
                + Collections.binarySearch(
                    sorted, new Row(after), (a, b) -> order.compare(a.ref, b.ref));
    return sorted.subList(from, sorted.size());
  }

  ScanIndex scans(int table) {
    return scans.computeIfAbsent(
        table,
        _ ->
            new ScanIndex(
                table,
                changedRows()
                    .filter(row -> row.ref.table() == table && Cells.has(row.changed, 0))
                    .filter(row -> !Terms.isRange(row.ref))
                    .map(row -> row.ref.key())));
  }

  /** Live actions have inserted or deleted rows since the last job. Null if they are not known. */
  public void catchUp(@Nullable List<ScanIndex.Replaced> replaced) {
    if (replaced == null) {
      scans.clear();
      return;
    }
    for (ScanIndex.Replaced each : replaced) {
      ScanIndex index = scans.get(each.row().table());
      if (index != null) {
        index.changesAt(each.position(), each.row().key());
      }
    }
  }

  /** Sets or removes the entry at a position, and with it the steps of its cells. */
  void put(Position position, @Nullable Entry entry) {
    Entry old = entry == null ? entries.remove(position) : entries.put(position, entry);
    List<Step> steps = entry == null ? List.of() : entry.steps;
    if (old != null && !old.steps.isEmpty()) {
      var kept = new HashSet<Cell>();
      steps.forEach(step -> kept.add(new Cell(step.row(), step.cell())));
      for (Step step : old.steps) {
        if (!kept.contains(new Cell(step.row(), step.cell()))) {
          put(position, step, null);
        }
      }
    }
    for (Step step : steps) {
      put(position, step, step);
    }
    first = Position.min(first, position);
    if (entry != null && entry.is(Entry.REVISES | Entry.WAITS)) {
      last = Position.max(last, position);
    }
  }

  private void put(Position position, Step of, @Nullable Step step) {
    Row row = row(of.row());
    row.changed |= Cells.bit(of.cell());
    row.chain(of.cell()).put(position, step);
    counters |= of.kind() == Step.Kind.ADD || of.kind() == Step.Kind.RESET;
    ScanIndex index = of.cell() == 0 && !scans.isEmpty() ? scans.get(of.row().table()) : null;
    if (index != null && !Terms.isRange(of.row())) {
      index.redrafted(of.row().key());
    }
  }

  /** With a number of entries after those that are staged being a job's worth. */
  Segment.Status status(Position stagedThrough, int stageEntries) {
    Position stageAt = Position.END;
    if (entries.size() > stageEntries) {
      var unstaged = entries.tailMap(stagedThrough, false).keySet().iterator();
      for (int passed = 0; passed < stageEntries && unstaged.hasNext(); passed++) {
        unstaged.next();
      }
      stageAt = unstaged.hasNext() ? unstaged.next() : Position.END;
    }
    return new Segment.Status(first, last, stageAt, counters);
  }
}
