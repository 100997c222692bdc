package dev.unpick.core.exec;

import dev.unpick.model.Cells;
import dev.unpick.model.Limits;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.function.IntToLongFunction;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Weighs what a run would save, live or in a replay: its record, its messages and each row that it
 * changes, whole. That cannot be split, and every replica holds several copies of it for a moment.
 */
public final class ActionSize {
  private static final int BYTES_PER_CHAR = 3;

  private ActionSize() {}

  /**
   * Whether a run does little but make one row shorter. That is allowed at any size, since an undo
   * can join a row that is past every limit.
   */
  public static boolean onlyShrinksARow(Run run, Source source, IntToLongFunction texts) {
    if (run.writes().size() != 1) {
      return false;
    }
    Write write = run.writes().getFirst();
    long replaced = 0;
    long set = write.setMask() & texts.applyAsLong(write.row().table());
    for (long rest = set; rest != 0; rest &= rest - 1) {
      replaced += source.replaced(write.row(), Cells.first(rest)).textBytes();
    }
    long written = bytesOf(write.values());
    return written < replaced && written + bytesBesideWrites(run) <= Quota.PAGE_BYTES;
  }

  /**
   * Why the run cannot be saved, or null if it can. Past values are dear, so none is loaded for a
   * run that would fit whatever its rows hold.
   *
   * @param texts the mask of a table's cells of text or bytes
   * @param longest no text that a row held before the run has more characters
   */
  public static @Nullable String excess(
      Run run, Source source, IntToLongFunction texts, int longest, long mostBytes) {
    return weigh(run, (_, _) -> BYTES_PER_CHAR * longest, texts, mostBytes) == null
        ? null
        : weigh(run, (row, cell) -> source.replaced(row, cell).textBytes(), texts, mostBytes);
  }

  private static @Nullable String weigh(
      Run run, ToIntBiFunction<RowRef, Integer> oldBytes, IntToLongFunction texts, long mostBytes) {
    long rowBytes = 0;
    long bytes = bytesBesideWrites(run);
    for (Write write : run.writes()) {
      // Its key is in the record and the row, and once more among the keys that scans must
      // consider.
      bytes += (write.isWholeRow() ? 3 : 2) * bytesOf(write.row().key());
      for (long rest = texts.applyAsLong(write.row().table()); rest != 0; rest &= rest - 1) {
        int cell = Cells.first(rest);
        int old = oldBytes.applyAsInt(write.row(), cell);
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
    bytes += rowBytes;
    return bytes <= mostBytes
        ? null
        : Run.TOO_LARGE
            + "it would save "
            + bytes
            + " bytes, and this node's memory allows "
            + mostBytes;
  }

  private static long bytesBesideWrites(Run run) {
    long bytes = bytesOf(run.input()) + bytesOf(run.answer());
    for (Reads.Local read : run.reads().rows()) {
      bytes += bytesOf(read.row().key()) + bytesOf(read.values());
    }
    for (Reads.Remote read : run.reads().remotes()) {
      bytes += bytesOf(read.row().key()) + bytesOf(read.values());
    }
    for (Reads.Guard guard : run.reads().guards()) {
      bytes += bytesOf(guard.row().key());
    }
    for (Reads.Scan scan : run.reads().scans()) {
      bytes += bytesOf(scan.from()) + bytesOf(scan.to());
      for (String key : scan.keys()) {
        bytes += bytesOf(key);
      }
    }
    // Each is in the record, and again in the queue from which it is sent.
    for (Call call : run.calls()) {
      bytes += 2 * (bytesOf(call.name()) + bytesOf(call.key()) + bytesOf(call.input()));
    }
    for (Run.Effect effect : run.effects()) {
      bytes +=
          2 * (bytesOf(effect.name()) + bytesOf(effect.reference()) + bytesOf(effect.payload()));
    }
    for (Run.Serial serial : run.serials()) {
      bytes += 2 * (bytesOf(serial.sequence()) + bytesOf(serial.name()));
    }
    return bytes;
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
