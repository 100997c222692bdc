package dev.unpick.core.flow;

import dev.unpick.model.Cells;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.Map;
import java.util.TreeMap;

/**
 * Some fields of one service, as a mask of {@link Cells} for each table. No mask is empty.
 *
 * @param all whether it is every field, of any table that there may be
 */
public record Fields(boolean all, Map<Integer, Long> byTable) {
  public static final Fields NONE = new Fields(false, Map.of());
  public static final Fields ALL = new Fields(true, Map.of());

  public static final Codec<Fields> CODEC =
      new Codec<>(
          (out, fields) -> out.flag(fields.all).map(fields.byTable, Encoder::count, Encoder::mask),
          in -> new Fields(in.flag(), in.map(Decoder::count, Decoder::mask)));

  public long cells(int table) {
    return all ? Cells.ALL : byTable.getOrDefault(table, 0L);
  }

  public boolean isEmpty() {
    return !all && byTable.isEmpty();
  }

  public boolean has(int table, long cells) {
    return (cells & ~cells(table)) == 0;
  }

  public boolean include(Fields other) {
    return all
        || (!other.all
            && other.byTable.entrySet().stream().allMatch(it -> has(it.getKey(), it.getValue())));
  }

  public boolean meets(Fields other) {
    return all
        ? !other.isEmpty()
        : byTable.keySet().stream().anyMatch(table -> (cells(table) & other.cells(table)) != 0);
  }

  public Fields within(Fields other) {
    if (all) {
      return other;
    }
    var shared = new TreeMap<>(byTable);
    shared.replaceAll((table, cells) -> cells & other.cells(table));
    shared.values().removeIf(cells -> cells == 0);
    return new Fields(false, shared);
  }

  public Fields plus(int table, long cells) {
    return has(table, cells) ? this : plus(new Fields(false, Map.of(table, cells)));
  }

  public Fields plus(Fields other) {
    if (all || other.all) {
      return ALL;
    }
    var union = new TreeMap<>(byTable);
    other.byTable.forEach((table, cells) -> union.put(table, cells | cells(table)));
    return new Fields(false, union);
  }
}
