package dev.unpick.core.replay;

import static dev.unpick.model.Cells.EXISTENCE;

import dev.unpick.core.history.Schema;
import dev.unpick.core.history.Terms;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;

/** The hashes of the actions and cells that some drafting has used. */
public final class Uses {
  /** Two repairs may both read a cell, or both add to it. Any other pair collides. */
  public enum Way {
    READ,
    ADD,
    SET
  }

  /** Is given the hash of a row and some of its cells. An action counts as a row of one cell. */
  public interface Visitor {
    void visit(long row, long cells);
  }

  /** A slot has a row's hash, and then its cells for each way. */
  private static final int WIDTH = 4;

  /** Open addressing. A slot without cells is free. */
  private long[] slots = new long[8 * WIDTH];

  private int size;

  public void forEach(Way way, Visitor visitor) {
    for (int slot = 0; slot < slots.length; slot += WIDTH) {
      long cells = slots[slot + offsetOf(way)];
      if (cells != 0) {
        visitor.visit(slots[slot], cells);
      }
    }
  }

  long bytes() {
    return (long) Long.BYTES * slots.length;
  }

  public Uses action(Way way, Position position) {
    return add(way, position.hash(), EXISTENCE);
  }

  public Uses cells(Way way, RowRef row, long cells) {
    return cells == 0 ? this : add(way, Terms.row(row), cells);
  }

  private Uses add(Way way, long hash, long cells) {
    int slot = claim(hash);
    slots[slot + offsetOf(way)] |= cells;
    return this;
  }

  /** An insert or a delete counts as an add to the range that scans read. */
  void run(Run run, Schema schema) {
    Reads reads = run.reads();
    reads.rows().forEach(read -> cells(Way.READ, read.row(), read.mask()));
    reads.guards().forEach(guard -> cells(Way.READ, guard.row(), Cells.bit(guard.cell())));
    reads.scans().forEach(it -> cells(Way.READ, Terms.range(it.table(), it.from()), EXISTENCE));
    int ranged = -1;
    for (Write write : run.writes()) {
      RowRef row = write.row();
      int slot = claim(Terms.row(row));
      slots[slot + offsetOf(Way.READ)] |= EXISTENCE;
      slots[slot + offsetOf(Way.SET)] |= write.setMask() & schema.cells(row.table());
      slots[slot + offsetOf(Way.ADD)] |= write.addMask();
      if (write.sets(0) && row.table() != ranged) {
        ranged = row.table();
        cells(Way.ADD, Terms.range(ranged, row.key()), EXISTENCE);
      }
    }
  }

  private static int offsetOf(Way way) {
    return way == Way.READ ? 1 : way == Way.ADD ? 2 : 3;
  }

  /** The caller must put some cell in the slot. */
  private int claim(long hash) {
    if (2 * WIDTH * size >= slots.length) {
      long[] old = slots;
      slots = new long[2 * old.length];
      for (int slot = 0; slot < old.length; slot += WIDTH) {
        if (!isFree(old, slot)) {
          System.arraycopy(old, slot, slots, find(old[slot]), WIDTH);
        }
      }
    }
    int slot = find(hash);
    size += isFree(slots, slot) ? 1 : 0;
    slots[slot] = hash;
    return slot;
  }

  private int find(long hash) {
    int slot = ((int) hash * WIDTH) & (slots.length - 1);
    while (slots[slot] != hash && !isFree(slots, slot)) {
      slot = (slot + WIDTH) & (slots.length - 1);
    }
    return slot;
  }

  private static boolean isFree(long[] slots, int slot) {
    return (slots[slot + 1] | slots[slot + 2] | slots[slot + 3]) == 0;
  }
}
