package dev.unpick.core.history;

import dev.unpick.core.state.Presence;
import dev.unpick.core.state.TimelineSearch;
import dev.unpick.model.Cells;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.RevisionBlocks;
import dev.unpick.model.store.RevisionPage;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.StoreReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * History as one job on a worker sees it. It has all that was committed when the job began, and
 * perhaps some of what came later.
 */
public final class CommittedHistory extends HistoryView {
  private static final int CACHED_ACTIONS = 64;
  private static final int CACHED_ROWS = 16;
  private static final int CACHED_BYTES = 4096;
  private static final int LONG_BYTES = 64 << 10;

  private final Presence.Reader revisedPositions;
  private final Presence.Reader replayTerms;
  private final TimelineSearch<Long, Boolean> replays;
  private final @Nullable Action[] actions = new Action[CACHED_ACTIONS];
  private final long headingsFrom;
  private @Nullable RevisionPage page;
  private final @Nullable LoadedRow[] rows = new LoadedRow[CACHED_ROWS];
  private int lastSlot;

  /** A row's cells are asked for one after another. It holds until the store's next batch. */
  private record LoadedRow(RowRef row, long batch, Cells cells) {}

  private long lastEpoch = Long.MAX_VALUE;

  /** Of the partition's own history it uses only what any thread may. */
  public CommittedHistory(History history, StoreReader store, RevisionBlocks blocks) {
    super(history.partition, history.positions, store, blocks);
    revisedPositions = history.revisedPositions.readerOf(store);
    replayTerms = history.replayTerms.readerOf(store);
    replays = History.replaysIn(store);
    headingsFrom = history.headingsFrom();
  }

  /** An epoch that overtakes another must not see what that has published ahead of its rows. */
  public void hideEpochsAfter(long epoch) {
    lastEpoch = epoch;
  }

  @Override
  long headingsFrom() {
    return headingsFrom;
  }

  /** The keys from one on that are rows, or have been at any position, a page at a time. */
  public Rows.Candidates pastKeys(int table, String from, String to, int limit) {
    return Rows.candidates(store, table, from, to, limit);
  }

  @Override
  @Nullable Action record(long clock) {
    int slot = (int) Hashes.of(0, clock) & (CACHED_ACTIONS - 1);
    Action known = actions[slot];
    if (known != null && known.position().clock() == clock) {
      return known;
    }
    byte[] bytes = store.record(clock);
    Action action = bytes == null ? null : HistoryCodec.ACTION.decode(bytes);
    actions[slot] = bytes != null && bytes.length <= CACHED_BYTES ? action : null;
    return action;
  }

  @Override
  public @Nullable Action outline(Position position, int mostBytes) {
    byte[] bytes =
        position.equals(positionAt(position.clock())) ? store.record(position.clock()) : null;
    if (bytes == null) {
      return null;
    }
    // The caller weighs a very long one by its run.
    return bytes.length > mostBytes && bytes.length < LONG_BYTES
        ? HistoryCodec.header(bytes)
        : HistoryCodec.ACTION.decode(bytes);
  }

  /** Reads what {@link History#index} will. */
  public void prefetchIndex(Position position, long[] pairs) {
    for (int i = 0; i < pairs.length; i += 2) {
      if (replays(pairs[i]) != null) {
        var _ = replays.get(pairs[i], position);
      }
    }
  }

  @Override
  long nextRecord(long term, long mask, long afterClock) {
    return store.next(term, mask, afterClock);
  }

  @Override
  boolean mayBeRevised(Position position) {
    return revisedPositions.mayHold(position.clock() >> CLOCK_PAGE_SHIFT, position.hash());
  }

  @Override
  List<RevisionRef> refs(Position position) {
    if (page == null || !page.covers(position)) {
      page = RevisionPage.of(store, position);
    }
    List<RevisionRef> refs = page.refs(position);
    return refs.isEmpty() || refs.getLast().epoch() <= lastEpoch
        ? refs
        : refs.stream().filter(ref -> ref.epoch() <= lastEpoch).toList();
  }

  @Override
  @Nullable TimelineSearch<Long, Boolean> replays(long term) {
    return replayTerms.mayHold(term >>> TERM_PAGE_SHIFT, term) ? replays : null;
  }

  @Override
  public Cells row(RowRef row) {
    long batch = store.lastBatch();
    int slot = (int) Hashes.of(0, row.hashCode()) & (CACHED_ROWS - 1);
    LoadedRow known = rows[slot];
    if (known == null || known.batch != batch || !known.row.equals(row)) {
      // Only the last may be long.
      LoadedRow last = rows[lastSlot];
      rows[lastSlot] = last != null && last.cells.chars() <= CACHED_BYTES ? last : null;
      byte[] bytes = store.get(Spaces.ROWS, Keys.of(row));
      known = new LoadedRow(row, batch, bytes == null ? Cells.EMPTY : Codec.CELLS.decode(bytes));
      rows[slot] = known;
      lastSlot = slot;
    }
    return known.cells;
  }

  @Override
  public CounterMarks.Mark counterMark(RowRef row) {
    return CounterMarks.of(store, row);
  }
}
