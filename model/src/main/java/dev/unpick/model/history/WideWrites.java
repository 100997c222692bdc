package dev.unpick.model.history;

import dev.unpick.model.RowRef;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** The writes of a run that has so many that they are found by an index, made when first needed. */
final class WideWrites extends AbstractList<Write> implements RandomAccess {
  private static final int FEW = 16;

  private final List<Write> writes;
  private volatile @Nullable Map<RowRef, Write> byRow;

  private WideWrites(List<Write> writes) {
    this.writes = writes;
  }

  static List<Write> ifMany(List<Write> writes) {
    return writes.size() <= FEW || writes instanceof WideWrites ? writes : new WideWrites(writes);
  }

  static @Nullable Write find(List<Write> writes, RowRef row) {
    if (writes instanceof WideWrites wide) {
      return wide.byRow().get(row);
    }
    for (Write write : writes) {
      if (write.row().equals(row)) {
        return write;
      }
    }
    return null;
  }

  private Map<RowRef, Write> byRow() {
    Map<RowRef, Write> index = byRow;
    if (index == null) {
      index = HashMap.newHashMap(writes.size());
      for (Write write : writes) {
        index.put(write.row(), write);
      }
      byRow = index;
    }
    return index;
  }

  @Override
  public Write get(int index) {
    return writes.get(index);
  }

  @Override
  public int size() {
    return writes.size();
  }
}
