package dev.unpick.core.exec;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Run;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The data as one action sees it: live, or at its position in a draft. Any method may suspend. */
public interface Source {
  Value cell(RowRef row, int cell);

  /**
   * What a write to a cell would replace, to hold the action to its limit. This is not a read. A
   * source whose runs are never saved need not know.
   */
  default Value replaced(RowRef row, int cell) {
    return Value.Missing.ABSENT;
  }

  /** Why a run that succeeded cannot be saved, or null if it can. This is not a read. */
  default @Nullable String whyTooLarge(Run run) {
    return null;
  }

  /** The run has grown large, and goes on only if there is room for it. This is not a read. */
  default void claimRoom() {}

  boolean atLeast(RowRef row, int cell, long floor);

  /** The first keys of existing rows with {@code from <= key < to}. */
  List<String> keys(int table, String from, String to, int limit);

  /**
   * The same for a handler's scan, which its own rows may end before the limit.
   *
   * @param end where the scan ends if it gets these keys. No later key is needed
   */
  default List<String> scan(
      int table, String from, String to, int limit, Function<List<String>, String> end) {
    return keys(table, from, to, limit);
  }

  /** Says that a row may be read, so that several can be fetched in one round trip. */
  default void willLookUp(int partition, RowRef row) {}

  Position readPoint(int partition, RowRef row);

  Value remote(int partition, RowRef row, Position point, int cell);

  long serial(String sequence, String name);
}
