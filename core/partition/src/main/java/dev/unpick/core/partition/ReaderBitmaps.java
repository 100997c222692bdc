package dev.unpick.core.partition;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The readers of a row that very many partitions look up, as one bit each. Every look-up searches
 * them, and every new reader stores them again. It never changes.
 */
final class ReaderBitmaps {
  static final ReaderBitmaps NONE = new ReaderBitmaps(Map.of());

  /** A partition is under each set of cells that it has registered for. */
  private final Map<Long, BitSet> byCells;

  private ReaderBitmaps(Map<Long, BitSet> byCells) {
    this.byCells = byCells;
  }

  long cellsOf(int partition) {
    long cells = 0;
    for (var each : byCells.entrySet()) {
      cells |= each.getValue().get(partition) ? each.getKey() : 0;
    }
    return cells;
  }

  /** Those who read any of some cells. */
  Stream<Integer> of(long cells) {
    var readers = new BitSet();
    byCells.forEach(
        (theirs, partitions) -> {
          if ((theirs & cells) != 0) {
            readers.or(partitions);
          }
        });
    return readers.stream().boxed();
  }

  ReaderBitmaps with(int partition, long cells) {
    var partitions = new BitSet();
    partitions.set(partition);
    partitions.or(byCells.getOrDefault(cells, partitions));
    var next = new TreeMap<>(byCells);
    next.put(cells, partitions);
    return new ReaderBitmaps(next);
  }

  /** At the end of a stored value, where none takes no bytes. */
  void writeLast(Encoder out) {
    if (!byCells.isEmpty()) {
      out.map(byCells, Encoder::mask, (o, partitions) -> o.bytes(partitions.toByteArray()));
    }
  }

  static ReaderBitmaps readLast(Decoder in) {
    return in.hasMore()
        ? new ReaderBitmaps(in.map(Decoder::mask, i -> BitSet.valueOf(i.bytes())))
        : NONE;
  }
}
