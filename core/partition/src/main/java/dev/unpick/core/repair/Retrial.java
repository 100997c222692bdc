package dev.unpick.core.repair;

import dev.unpick.core.exec.Source;
import dev.unpick.core.exec.Suspended;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.DraftedRows;
import dev.unpick.core.replay.KeyDraft;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a request again, on its key's draft, after wrong values have made its handler say no. A
 * rejection is final, so the request must wait if the repair would change the answer.
 */
final class Retrial implements Source {
  /** The partition's thread builds no draft from more bytes, and searches no larger one. */
  private static final int MAX_BYTES = 64 << 10;

  private static final int MAX_SEARCHED = 4096;

  private final Parts parts;
  private final KeyDraft draft;
  private final DraftedRows rows;
  private final Reads first;

  /** No visit is queued. Otherwise nothing is known of a cell that differs, but that it does. */
  private final boolean complete;

  private Retrial(Parts parts, KeyDraft draft, boolean complete, Reads first) {
    this.parts = parts;
    this.draft = draft;
    this.complete = complete;
    this.first = first;
    rows = new DraftedRows(draft);
  }

  /** Whether the answer is no on the draft too. False if that cannot be told just now. */
  static boolean failsToo(Parts parts, OpenKey key, Run first, Function<Source, Run> again) {
    KeyDraft draft =
        key.busy || key.spilledIn > parts.staging().committedBatch() ? null : draftOf(key, parts);
    try {
      return draft != null
          && !again.apply(new Retrial(parts, draft, key.queue == null, first.reads())).isDone();
    } catch (Suspended e) {
      return false;
    }
  }

  private static @Nullable KeyDraft draftOf(OpenKey key, Parts parts) {
    if (key.draft != null && key.finalRows == null) {
      key.draft.readFrom(parts.staging().store());
      return key.draft;
    }
    List<byte[]> segments = key.allSegments();
    long bytes = segments.stream().mapToLong(segment -> segment.length).sum();
    return bytes > MAX_BYTES
        ? null
        : new KeyDraft(
            key.name, segments, parts.staging().store(), OpenKeys.pageSteps(parts.settings()));
  }

  @Override
  public Value cell(RowRef row, int cell) {
    if (!complete && rows.differs(row, cell)) {
      throw new Suspended();
    }
    return rows.cell(row, cell, live(row, cell));
  }

  private Value live(RowRef row, int cell) {
    return parts.rows().get(row).get(cell);
  }

  /** A guard that holds either way is not why the request failed, wherever its counter ends up. */
  @Override
  public boolean atLeast(RowRef row, int cell, long floor) {
    Value live = live(row, cell);
    return Math.min(live.count(), rows.cell(row, cell, live).count()) >= floor
        || cell(row, cell).count() >= floor;
  }

  @Override
  public List<String> keys(int table, String from, String to, int limit) {
    if (draft.size() > MAX_SEARCHED) {
      throw new Suspended();
    }
    IntFunction<List<String>> live = most -> parts.rows().keys(table, from, to, most);
    List<String> keys = rows.keys(table, from, to, limit, live);
    if (!complete && !keys.equals(live.apply(limit))) {
      throw new Suspended();
    }
    return keys;
  }

  @Override
  public Position readPoint(int partition, RowRef row) {
    return fetched(first.lookupPoint(partition, row));
  }

  @Override
  public Value remote(int partition, RowRef row, Position point, int cell) {
    return fetched(first.lookedUp(partition, row, cell));
  }

  /** A run that looks up more than the first has got past what stopped that. */
  private static <T> T fetched(@Nullable T found) {
    if (found == null) {
      throw new Suspended();
    }
    return found;
  }

  @Override
  public long serial(String sequence, String name) {
    return parts.serials().peek(sequence, 0);
  }
}
