package dev.unpick.core.history;

import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The layout that a partition's data was written with. Tables and fields are stored by number, so a
 * leader first checks that its service only adds to it. During a rolling deployment the stored
 * layout may be ahead of the leader's own.
 */
public final class Schema {
  private static final char TAG = 's';
  private static final Codec<Stored> CODEC = Codec.json(Stored.class);

  private final List<Layout> tables;
  private final long[] counters;
  private final long[] texts;
  private final AddedFields addedFields;

  record Layout(String name, boolean scannable, List<Column> fields) {}

  record Column(String name, Field.Type type) {}

  record Stored(String place, List<Layout> tables) {}

  /**
   * Why no leader with this code could start on a store, or null if one could. On the store's
   * thread.
   */
  public static @Nullable String misfit(Store store, Deployment service) {
    byte[] stored = store.get(Spaces.META, Staging.tagged(TAG, new byte[0]));
    try {
      if (stored != null) {
        var _ = merge(service, CODEC.decode(stored).tables);
      }
      return null;
    } catch (IllegalStateException e) {
      return e.getMessage();
    }
  }

  private static List<Layout> merge(Deployment service, List<Layout> stored) {
    List<Layout> loaded = service.service().tables().stream().map(Schema::layout).toList();
    return longer(stored, loaded, (old, own) -> merge(service, old, own));
  }

  public Schema(Staging staging, Catalog catalog, int partition, Clock clock) {
    Deployment service = catalog.ofPartition(partition);
    String place = catalog.groupName(partition) + " of " + service.partitions();
    var register = staging.register(Spaces.META, TAG, CODEC, new Stored(place, List.of()));
    if (!register.get().place.equals(place)) {
      throw new IllegalStateException(
          "Group %d holds partition %s, but the cluster file makes it %s. Add services only at the end, and keep their partition counts"
              .formatted(partition, register.get().place, place));
    }
    tables = merge(service, register.get().tables);
    counters = masksOf(Set.of(Field.Type.COUNTER));
    texts = masksOf(Set.of(Field.Type.TEXT, Field.Type.BYTES));
    var added = staging.register(Spaces.META, 'n', Codec.json(AddedFields.class), AddedFields.NONE);
    addedFields = grown(added.get(), register.get().tables, clock.read());
    if (!addedFields.equals(added.get())) {
      added.set(addedFields);
    }
    if (staging.store().lastBatch() == 0 || !tables.equals(register.get().tables)) {
      register.set(new Stored(place, tables));
    }
  }

  private AddedFields grown(AddedFields earlier, List<Layout> stored, long clock) {
    var additions = new ArrayList<>(earlier.additions());
    for (int table = 0; table < stored.size(); table++) {
      int last = tables.get(table).fields.size();
      for (int cell = stored.get(table).fields.size() + 1; cell <= last; cell++) {
        additions.add(new AddedFields.Addition(table, cell, clock));
      }
    }
    return new AddedFields(List.copyOf(additions));
  }

  public AddedFields addedFields() {
    return addedFields;
  }

  private static Layout layout(Table table) {
    return new Layout(
        table.name(),
        table.isScannable(),
        table.fields().stream().map(field -> new Column(field.name(), field.type())).toList());
  }

  private static Layout merge(Deployment service, Layout stored, Layout own) {
    String where = service.name() + "." + stored.name;
    same(
        where,
        stored.name + (stored.scannable ? " (scannable)" : ""),
        own.name + (own.scannable ? " (scannable)" : ""));
    return new Layout(
        stored.name,
        stored.scannable,
        longer(stored.fields, own.fields, (a, b) -> same(where, a, b)));
  }

  private static <T> T same(String where, T stored, T own) {
    if (!stored.equals(own)) {
      throw new IllegalStateException(
          "%s was stored with %s where the loaded jar has %s. Add tables and fields only at the end"
              .formatted(where, stored, own));
    }
    return stored;
  }

  private static <T> List<T> longer(List<T> stored, List<T> own, BiFunction<T, T, T> merge) {
    var merged = new ArrayList<>(stored.size() > own.size() ? stored : own);
    for (int i = 0; i < Math.min(stored.size(), own.size()); i++) {
      merged.set(i, merge.apply(stored.get(i), own.get(i)));
    }
    return merged;
  }

  public boolean isScannable(int table) {
    return tables.get(table).scannable;
  }

  /**
   * The mask of a table's cells, existence included. A partition with newer code may ask about a
   * table that no leader here has had. It has no rows.
   */
  public long cells(int table) {
    return Cells.below((has(table) ? tables.get(table).fields.size() : 0) + 1);
  }

  public boolean isCounter(int table, int cell) {
    return Cells.has(counters(table), cell);
  }

  /** The mask of a table's counters. */
  public long counters(int table) {
    return has(table) ? counters[table] : 0;
  }

  /** The mask of a table's cells of text or bytes. */
  public long texts(int table) {
    return has(table) ? texts[table] : 0;
  }

  private long[] masksOf(Set<Field.Type> types) {
    return tables.stream().mapToLong(table -> maskOf(table, types)).toArray();
  }

  private static long maskOf(Layout table, Set<Field.Type> types) {
    long mask = 0;
    for (int field = 0; field < table.fields.size(); field++) {
      mask |= types.contains(table.fields.get(field).type) ? Cells.bit(field + 1) : 0;
    }
    return mask;
  }

  public boolean has(int table) {
    return table < tables.size();
  }

  public int tableCount() {
    return tables.size();
  }
}
