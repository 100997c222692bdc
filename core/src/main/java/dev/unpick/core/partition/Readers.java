package dev.unpick.core.partition;

import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** The partitions that hold reads of each of this partition's tables, and so are owed notices. */
public final class Readers {
  private final Shelf<Integer, List<Integer>> byTable;

  Readers(Staging staging) {
    byTable =
        staging.shelf(
            Spaces.META,
            'r',
            table -> Keys.of(table.longValue()),
            new Codec<>(
                (out, list) -> out.list(list, (o, partition) -> o.number(partition)),
                in -> in.list(Decoder::count)));
  }

  public List<Integer> of(int table) {
    return Objects.requireNonNullElse(byTable.get(table), List.of());
  }

  public void add(int table, int partition) {
    if (!of(table).contains(partition)) {
      var more = new ArrayList<>(of(table));
      more.add(partition);
      byTable.put(table, more);
    }
  }

  /** Which of the first tables have any. */
  public BitSet tables(int count) {
    var read = new BitSet();
    for (int table = 0; table < count; table++) {
      read.set(table, !of(table).isEmpty());
    }
    return read;
  }
}
