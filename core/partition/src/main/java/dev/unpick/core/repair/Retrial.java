package dev.unpick.core.repair;

import dev.unpick.core.exec.Source;
import dev.unpick.core.exec.Suspended;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.KeyDraft;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a request again after its handler has said no on wrong values. A rejection is final, and a
 * draft is not: until a cell has switched, a message from any partition can change it again. So the
 * rejection stands only if the handler says no whatever the wrong cells hold.
 *
 * <p>That can be shown for guards and for whether a row exists, by trying both answers of each. Any
 * other read of a wrong cell has too many answers.
 */
final class Retrial implements Source {
  /** The partition's thread runs a handler no more often for one request. */
  private static final int MAX_RUNS = 8;

  /** Nor does it build a draft from more bytes. */
  private static final int MAX_DRAFT_BYTES = 64 << 10;

  private final Parts parts;
  private final OpenKeys keys;
  private final Reads first;

  /** Whether a counter is at least at a floor, or with cell 0 whether its row exists. */
  private record Question(RowRef row, int cell, long floor) {}

  /**
   * This trial's answers about wrong cells, in the order in which they were first asked for. A
   * handler may be run twice in one trial, and must then see the same.
   */
  private final SequencedMap<Question, Boolean> answers = new LinkedHashMap<>();

  /** That of the request's key. Null until it is needed. */
  private @Nullable KeyDraft draft;

  private Retrial(Parts parts, OpenKeys keys, Reads first) {
    this.parts = parts;
    this.keys = keys;
    this.first = first;
  }

  /** Whether no values of the wrong cells could let it succeed. False if that cannot be shown. */
  static boolean failsOnAnyValues(
      Parts parts, OpenKeys keys, Run first, Function<Source, Run> again) {
    var retrial = new Retrial(parts, keys, first.reads());
    try {
      for (int run = 0; run < MAX_RUNS && !again.apply(retrial).isDone(); run++) {
        if (!retrial.takeNextBranch()) {
          return true;
        }
      }
      return false;
    } catch (Suspended e) {
      return false;
    }
  }

  /** Turns the last yes into a no. Returns false if there was none. */
  private boolean takeNextBranch() {
    while (!answers.isEmpty()) {
      Map.Entry<Question, Boolean> last = answers.pollLastEntry();
      if (last.getValue()) {
        answers.put(last.getKey(), false);
        return true;
      }
    }
    return false;
  }

  private boolean isWrong(RowRef row, int cell) {
    OpenKeys.Marked mark = keys.mark(row);
    return mark != null && Cells.has(mark.wrong(), cell);
  }

  @Override
  public Value cell(RowRef row, int cell) {
    Value live = parts.rows().get(row).get(cell);
    if (!isWrong(row, cell)) {
      return live;
    }
    if (cell == 0) {
      return answer(new Question(row, 0, 0)) ? Value.Flag.TRUE : Value.Missing.ABSENT;
    }
    if (!isOnlyRewritten(row, cell, live)) {
      throw new Suspended();
    }
    return live;
  }

  /**
   * A drafted insert or delete marks every field of its row, even one that is empty with and
   * without it. Nothing has shown that field to be wrong.
   */
  private boolean isOnlyRewritten(RowRef row, int cell, Value live) {
    OpenKey key = Objects.requireNonNull(keys.mark(row)).key();
    if (draft == null && keys.isIdle(key)) {
      List<byte[]> segments = key.allSegments();
      if (segments.stream().mapToLong(it -> it.length).sum() <= MAX_DRAFT_BYTES) {
        draft =
            new KeyDraft(key.name, segments, keys.store(), OpenKeys.pageSteps(parts.settings()));
      }
    }
    return draft != null && draft.endsWith(row, cell, live);
  }

  @Override
  public boolean atLeast(RowRef row, int cell, long floor) {
    return isWrong(row, cell)
        ? answer(new Question(row, cell, floor))
        : cell(row, cell).count() >= floor;
  }

  private boolean answer(Question question) {
    return answers.computeIfAbsent(question, _ -> true);
  }

  @Override
  public List<String> keys(int table, String from, String to, int limit) {
    if (isWrong(Terms.range(table, from), 0)) {
      throw new Suspended();
    }
    return parts.rows().keys(table, from, to, limit);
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
