package dev.unpick.core.live;

import dev.unpick.core.history.Rows;
import dev.unpick.model.Cells;
import dev.unpick.model.Limits;
import dev.unpick.model.Value;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import org.jspecify.annotations.Nullable;

/**
 * Weighs what a live action would add to its batch, which cannot be split: its record, its messages
 * and each row that it changes, whole. Every replica holds several copies of that for a moment.
 */
final class ActionSize {
  private ActionSize() {}

  /** Why the run cannot be saved, or null if it can. */
  static @Nullable String excess(Run run, Rows rows, long mostBytes) {
    long rowBytes = 0;
    long bytes = bytesOf(run.input()) + bytesOf(run.answer());
    for (Write write : run.writes()) {
      Cells before = rows.get(write.row());
      for (int cell = Math.max(before.width(), write.values().width()) - 1; cell > 0; cell--) {
        int old = before.get(cell).textBytes();
        int written = write.values().get(cell).textBytes();
        rowBytes += write.sets(cell) ? written : old;
        bytes += write.sets(cell) ? old + written : 0;
      }
      if (rowBytes > Limits.ROW_BYTES) {
        return Run.TOO_LARGE
            + "the rows that it changes may hold at most "
            + Limits.ROW_BYTES
            + " bytes of values";
      }
    }
    for (Reads.Local read : run.reads().rows()) {
      bytes += bytesOf(read.values());
    }
    for (Reads.Remote read : run.reads().remotes()) {
      bytes += bytesOf(read.values());
    }
    // Each is in the record, and again in the queue from which it is sent.
    for (Call call : run.calls()) {
      bytes += 2 * bytesOf(call.input());
    }
    for (Run.Effect effect : run.effects()) {
      bytes += 2 * bytesOf(effect.payload());
    }
    bytes += rowBytes;
    return bytes <= mostBytes
        ? null
        : Run.TOO_LARGE
            + "it would save "
            + bytes
            + " bytes, and this node's memory allows "
            + mostBytes;
  }

  private static long bytesOf(String text) {
    return new Value.Text(text).textBytes();
  }

  private static long bytesOf(Cells cells) {
    long bytes = 0;
    for (int cell = cells.width() - 1; cell > 0; cell--) {
      bytes += cells.get(cell).textBytes();
    }
    return bytes;
  }
}
