package dev.unpick.core.replay;

import dev.unpick.core.history.CommittedHistory;
import dev.unpick.core.history.Rows;
import dev.unpick.core.history.Terms;
import dev.unpick.core.state.KeyFilter;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.StoreReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's draft of one key, since the key last switched: an entry for each action that it
 * changes, and a chain for each cell. One thread at a time has it. It can be dropped whenever no
 * job has, and be built again from its segments. Once it is heavy it goes to a {@link Spill}, from
 * which it loads what it needs.
 */
public final class KeyDraft {
  private static final int BYTES_PER_ITEM = 200;

  /** Hides an entry that has been spilled. */
  private static final DraftEntry REMOVED = new DraftEntry(DraftEntry.NO_ADDRESS, 0, List.of());

  final String key;
  final int pageSteps;
  final PastCache past = new PastCache();

  /** The addresses of the large values that have been written, by their hashes. */
  final Map<Long, Long> largeValues = new HashMap<>(0);

  /** Those that are not left to the spill. */
  private TreeMap<Position, DraftEntry> entries = new TreeMap<>();

  /** Those of them that have changed since the last spill. Null unless it still holds that. */
  private @Nullable TreeMap<Position, DraftEntry> newer;

  private Map<RowRef, DraftRow> rows = new LinkedHashMap<>(4);

  public final DraftScans scans = new DraftScans();

  private StoreReader store;
  private @Nullable Spill spill;

  /** The rows in the spill. Null without one, or if an earlier copy of the draft began it. */
  private @Nullable KeyFilter spilledRows;

  private long weight;
  private Position last = Position.START;
  private Position first = Position.END;
  private Position stageAt = Position.END;

  /** How many entries have been put before that since they were counted. */
  private int uncounted;

  private @Nullable List<DraftRow> sorted;

  /** An entry that may lack its steps, and how many bytes were loaded for it. */
  record Placed(Position position, DraftEntry entry, int bytes) {}

  /**
   * Builds it from its segments.
   *
   * @param pageSteps how many steps of a chain are stored together
   */
  public KeyDraft(String key, List<byte[]> segments, StoreReader store, int pageSteps) {
    this.key = key;
    this.store = store;
    this.pageSteps = pageSteps;
    for (byte[] bytes : segments) {
      stageAt = Segment.readEntries(bytes, this::begin, this::put).stageAt();
    }
  }

  private void begin(Spill base, Segment.Status status) {
    spill = base;
    first = status.first();
    last = status.last();
  }

  /** Each thread that takes it over brings its own way to the store. */
  public void readFrom(StoreReader reader) {
    store = reader;
  }

  /** How many things it holds, each of a few hundred bytes. */
  public int size() {
    return entries.size()
        + rows.size()
        + past.size()
        + scans.size()
        + (spilledRows == null ? 0 : spilledRows.bytes() / BYTES_PER_ITEM);
  }

  /** About how many bytes it has taken in since the last spill. */
  public long weight() {
    return weight;
  }

  /** About how much memory all of it takes. */
  public long bytes() {
    return weight + (long) BYTES_PER_ITEM * size();
  }

  public boolean isSpilled() {
    return spill != null;
  }

  boolean hasMoreRowsThan(int count) {
    return spill != null || rows.size() > count;
  }

  @Nullable DraftRow find(RowRef row) {
    DraftRow held = rows.get(row);
    return held != null || !mayBeSpilled(row) ? held : row(row);
  }

  private boolean mayBeSpilled(RowRef row) {
    return spill != null && (spilledRows == null || spilledRows.mayHold(row));
  }

  DraftRow row(RowRef ref) {
    DraftRow row = rows.get(ref);
    return row != null
        ? row
        : hold(
            ref,
            spill == null || !mayBeSpilled(ref)
                ? null
                : store.get(spill.space(), spill.rowKey(ref)));
  }

  private DraftRow hold(RowRef ref, byte @Nullable [] spilled) {
    DraftRow row = spilled == null ? new DraftRow(ref, this) : DraftRow.decode(ref, spilled, this);
    // A long chain's list of pages does not count, since spilling would not shorten it.
    int bytes = spilled == null ? 0 : Math.min(spilled.length, Footprint.LARGE_BYTES);
    weight += spill == null ? 0 : BYTES_PER_ITEM + bytes;
    rows.put(ref, row);
    return row;
  }

  /** A row that has had a step, for any thread once the draft no longer changes. */
  DraftRow finalRow(RowRef ref, StoreReader reader) {
    DraftRow row = rows.get(ref);
    if (row != null) {
      return row;
    }
    Spill base = Objects.requireNonNull(spill);
    return DraftRow.decode(
        ref, Objects.requireNonNull(reader.get(base.space(), base.rowKey(ref))), this);
  }

  byte[] readPage(long number, StoreReader reader) {
    Spill base = Objects.requireNonNull(spill);
    return Objects.requireNonNull(reader.get(base.space(), base.pageKey(number)));
  }

  byte[] loadPage(long number) {
    byte[] page = readPage(number, store);
    weight += page.length + (long) BYTES_PER_ITEM * pageSteps;
    return page;
  }

  /** The chain of a cell that has had a step. */
  @Nullable Chain changed(RowRef row, int cell) {
    DraftRow known = find(row);
    return known == null || !Cells.has(known.changed, cell) ? null : known.find(cell);
  }

  /** Whether its last step gives a cell that value. False for a counter or a large value. */
  public boolean endsWith(RowRef row, int cell, Value value) {
    Chain chain = changed(row, cell);
    Step last = chain == null ? null : chain.before(Position.END);
    return last != null && last.kind() == Step.Kind.VALUE && last.value().equals(value);
  }

  /** The real rows that it has changed, but for those that are only in the spill. */
  Stream<DraftRow> changedRows() {
    return rows.values().stream().filter(row -> row.changed != 0 && !Terms.isRange(row.ref));
  }

  /** The first real rows that it has changed from one on, in order, with those in the spill. */
  List<RowRef> changedRowsFrom(RowRef from, int limit) {
    Stream<RowRef> spilled =
        spill == null
            ? Stream.of()
            : StreamSupport.stream(
                    Spliterators.spliteratorUnknownSize(
                        spill.rowsFrom(from, store), Spliterator.ORDERED),
                    false)
                .map(Spill::rowOf)
                .filter(it -> !Terms.isRange(it))
                .limit(limit);
    Stream<RowRef> held =
        changedRows()
            .map(row -> row.ref)
            .filter(it -> Publication.ROW_ORDER.compare(it, from) >= 0);
    return Stream.concat(held, spilled)
        .sorted(Publication.ROW_ORDER)
        .distinct()
        .limit(limit)
        .toList();
  }

  /** The draft must not change any more. Afterwards any thread may use its final rows. */
  List<DraftRow> sortRows() {
    if (sorted == null) {
      sorted = changedRows().sorted(DraftRow.ORDER).toList();
    }
    return sorted;
  }

  /** The rows that it has changed, from one on. Those of the spill include pretend rows. */
  Iterable<DraftRow> finalRowsFrom(RowRef from, StoreReader reader) {
    List<DraftRow> held = sortRows();
    int found = Collections.binarySearch(held, new DraftRow(from, this), DraftRow.ORDER);
    List<DraftRow> rest = held.subList(found < 0 ? ~found : found, held.size());
    return spill == null
        ? rest
        : Overlay.of(
            rest.iterator(),
            spill.rowsFrom(from, reader),
            stored -> DraftRow.decode(Spill.rowOf(stored), stored.value(), this),
            DraftRow.ORDER);
  }

  ScanIndex scans(int table, Position position) {
    return scans.of(
        table,
        position,
        () ->
            new ScanIndex(
                table,
                changedRows()
                    .filter(row -> row.ref.table() == table && Cells.has(row.changed, 0))
                    .map(row -> row.ref.key()),
                spill != null));
  }

  /** A page of the keys that are rows at some position, in history or in the spill. */
  Rows.Candidates pastKeys(CommittedHistory history, int table, String from, String to, int limit) {
    Rows.Candidates page = history.pastKeys(table, from, to, limit);
    if (spill == null) {
      return page;
    }
    var keys = new ArrayList<>(page.keys());
    var quota = Quota.page(limit);
    for (Store.Entry stored : spill.rows(table, from, page.until(), quota, store)) {
      RowRef row = Spill.rowOf(stored);
      keys.add(row.key());
      // The scan is about to ask whether it exists.
      if (!rows.containsKey(row)) {
        hold(row, stored.value());
      }
    }
    return new Rows.Candidates(
        keys, page.live(), quota.isSpent() ? keys.getLast() + "\0" : page.until());
  }

  @Nullable DraftEntry entry(Position position) {
    return entry(position, true);
  }

  /** See {@link DraftEntry#REBASED}. */
  boolean isRebased(Position position) {
    DraftEntry entry = entry(position, false);
    return entry != null && entry.is(DraftEntry.REBASED);
  }

  @Nullable RevisionRef ref(Position position, long epoch) {
    DraftEntry entry = entry(position, false);
    return entry == null ? null : entry.ref(epoch);
  }

  private @Nullable DraftEntry entry(Position position, boolean withSteps) {
    DraftEntry held = entries.get(position);
    if (held != null || spill == null || spill.lastEntry().isBefore(position)) {
      return REMOVED.equals(held) ? null : held;
    }
    byte[] bytes = store.get(spill.space(), spill.entryKey(position));
    return bytes == null ? null : decode(bytes, withSteps ? position : null);
  }

  /** A spilled entry names its steps' cells, whose chains have them at its position. */
  private DraftEntry decode(byte[] bytes, @Nullable Position stepsAt) {
    var in = new Decoder(bytes);
    return new DraftEntry(
        in.signed(),
        in.count(),
        stepsAt == null ? List.of() : in.list(i -> row(i.row()).chain(i.count()).at(stepsAt)));
  }

  /** In position order. Some may be empty. */
  Iterable<Placed> entriesAfter(Position position) {
    Iterator<Placed> held =
        entries.tailMap(position, false).entrySet().stream()
            .map(each -> new Placed(each.getKey(), each.getValue(), 0))
            .iterator();
    return Overlay.of(
        held,
        spill == null ? Collections.emptyIterator() : spill.entriesAfter(position, store),
        stored ->
            new Placed(
                Spill.positionOf(stored), decode(stored.value(), null), stored.value().length),
        Comparator.comparing(Placed::position));
  }

  /** Sets or removes the entry at a position, and with it the steps of its cells. */
  void put(Position position, @Nullable DraftEntry entry) {
    DraftEntry old = entry(position);
    if (entry == null && spill == null) {
      entries.remove(position);
    } else {
      entries.put(position, entry == null ? REMOVED : entry);
      if (newer != null) {
        newer.put(position, entry == null ? REMOVED : entry);
      }
    }
    weight += BYTES_PER_ITEM + position.suffix().length();
    List<Step> steps = entry == null ? List.of() : entry.steps();
    if (old != null && !old.steps().isEmpty()) {
      var kept = new HashSet<Cell>();
      steps.forEach(step -> kept.add(new Cell(step.row(), step.cell())));
      for (Step step : old.steps()) {
        if (!kept.contains(new Cell(step.row(), step.cell()))) {
          put(position, step, null);
        }
      }
    }
    for (Step step : steps) {
      put(position, step, step);
    }
    uncounted += position.isBefore(stageAt) ? 1 : 0;
    first = Position.min(first, position);
    if (entry != null && entry.is(DraftEntry.REVISES | DraftEntry.WAITS)) {
      last = Position.max(last, position);
    }
  }

  private void put(Position position, Step of, @Nullable Step step) {
    DraftRow row = row(of.row());
    row.changed |= Cells.bit(of.cell());
    row.dirty = true;
    row.chain(of.cell()).put(position, step);
    weight += BYTES_PER_ITEM + of.row().key().length() + of.value().chars();
    scans.redrafted(of.row(), Cells.bit(of.cell()));
  }

  /**
   * With a number of entries after those that are staged being a job's worth. Once there are so
   * many they are seldom counted again, since that reads the spill.
   */
  Segment.Status status(Position stagedThrough, int stageEntries) {
    if (spill != null && stageAt.equals(Position.END) && 2 * uncounted < stageEntries) {
      // Staging may begin half a job late, which is cheaper than reading the spill in each job.
      return new Segment.Status(first, last, stageAt);
    }
    return stagedThrough.isBefore(stageAt)
            && !stageAt.equals(Position.END)
            && uncounted < stageEntries
        ? new Segment.Status(first, last, stageAt)
        : recount(stagedThrough, stageEntries);
  }

  Segment.Status recount(Position stagedThrough, int stageEntries) {
    stageAt = Position.END;
    uncounted = 0;
    if (spill != null || entries.size() > stageEntries) {
      var quota = Quota.page(stageEntries);
      for (Placed next : entriesAfter(stagedThrough)) {
        if (quota.isSpent()) {
          stageAt = next.position;
          break;
        }
        quota.spend(next.bytes);
      }
    }
    return new Segment.Status(first, last, stageAt);
  }

  /** Whether it still has all of its last spill, and so can go on before that is committed. */
  public boolean holdsSpill() {
    return newer != null;
  }

  /** Lets go of its last spill. It must not be used again until that is committed. */
  public void letGo() {
    if (newer == null) {
      return;
    }
    entries = newer;
    newer = null;
    scans.spilled();
    Collection<DraftRow> held = rows.values();
    rows = new LinkedHashMap<>(4);
    for (DraftRow row : held) {
      if (row.dirty) {
        rows.put(row.ref, row);
        row.dropStoredPages();
        scans.redrafted(row.ref, row.changed);
      }
    }
  }

  /** Writes out what has changed. It must have let go of its last spill. */
  public Spill.Written spill(JobResources bench, Position stagedThrough) {
    int stageEntries = bench.setting.stageEntries();
    // A draft that is built again does not know how many of the spilled entries were uncounted.
    Segment.Status status =
        stageAt.equals(Position.END)
            ? recount(stagedThrough, stageEntries)
            : status(stagedThrough, stageEntries);
    Spill old = spill != null ? spill : bench.newSpill();
    var puts = new ArrayList<Batch.Put>();
    BiConsumer<byte[], byte @Nullable []> put =
        (name, bytes) -> {
          puts.add(new Batch.Put(old.space(), name, bytes));
          bench.spend(bytes == null ? 0 : bytes.length);
        };
    entries.forEach(
        (position, entry) ->
            put.accept(old.entryKey(position), REMOVED.equals(entry) ? null : entry.spilled()));
    long[] lastPage = {old.lastPage()};
    ToLongFunction<byte[]> pages =
        page -> {
          put.accept(old.pageKey(++lastPage[0]), page);
          return lastPage[0];
        };
    if (spill == null) {
      spilledRows = new KeyFilter(() -> Quota.PAGE_BYTES);
    }
    for (DraftRow row : rows.values()) {
      if (row.dirty) {
        put.accept(old.rowKey(row.ref), row.encode(pages));
        row.dirty = false;
        if (spilledRows != null) {
          var _ = spilledRows.add(row.ref);
        }
      }
    }
    Position lastEntry =
        entries.isEmpty() ? old.lastEntry() : Position.max(old.lastEntry(), entries.lastKey());
    spill = new Spill(old.space(), old.number(), lastEntry, lastPage[0]);
    newer = new TreeMap<>();
    largeValues.clear();
    past.trim();
    weight = 0;
    return new Spill.Written(Segment.base(key, status, spill), puts);
  }
}
