package dev.unpick.core.history;

import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.AddedFields;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The layout that a partition's data was written with. Tables and fields are stored by number, so a
 * leader first checks that its service only adds to it. During a rolling deployment the stored
 * layout may be ahead of the leader's own. What no active release has had holds no data, so another
 * jar may put something else in its place.
 */
public final class Schema {
  private static final Codec<Stored> CODEC = Codec.json(Stored.class);

  private final List<Layout> tables;
  private final long[] counters;
  private final long[] texts;
  private final List<List<String>> fieldNames;
  private final AddedFields addedFields;
  private final Register<Stored> register;
  private final List<Integer> ownSizes;

  record Layout(String name, boolean scannable, List<Column> fields) {}

  record Column(String name, Field.Type type) {}

  /**
   * As it is stored.
   *
   * @param used for each table that an active release has had, how many fields; null for all
   */
  record Stored(String place, List<Layout> tables, @Nullable List<Integer> used) {
    List<Integer> inUse() {
      return used == null ? sizes(tables) : used;
    }
  }

  /**
   * Why no leader with this code could start on a store, or null if one could. On the store's
   * thread.
   */
  public static @Nullable String misfit(Store store, Deployment service) {
    byte[] stored = store.get(Spaces.META, Staging.tagged(Tables.Meta.SCHEMA, new byte[0]));
    try {
      if (stored != null) {
        var _ = merge(service, CODEC.decode(stored));
      }
      return null;
    } catch (IllegalStateException e) {
      return e.getMessage();
    }
  }

  private static List<Layout> layouts(Deployment service) {
    return service.service().tables().stream().map(Schema::layout).toList();
  }

  private static List<Layout> merge(Deployment service, Stored stored) {
    List<Integer> used = stored.inUse();
    return longer(
        stored.tables,
        layouts(service),
        (table, old, own) ->
            table < used.size()
                ? merge(service, old, own, used.get(table))
                : new Layout(
                    own.name, own.scannable, longer(old.fields, own.fields, (_, _, it) -> it)));
  }

  public Schema(Staging staging, Catalog catalog, int partition, Clock clock) {
    Deployment service = catalog.ofPartition(partition);
    String place = catalog.groupName(partition) + " of " + service.partitions();
    register =
        staging.register(
            Spaces.META, Tables.Meta.SCHEMA, CODEC, new Stored(place, List.of(), null));
    if (!register.get().place.equals(place)) {
      throw new IllegalStateException(
          "Group %d holds partition %s, but the cluster file makes it %s. Add services only at the end, and keep their partition counts"
              .formatted(partition, register.get().place, place));
    }
    tables = merge(service, register.get());
    ownSizes = sizes(layouts(service));
    fieldNames = tables.stream().map(table -> fieldNames(service, table)).toList();
    counters = masksOf(Set.of(Field.Type.COUNTER));
    texts = masksOf(Set.of(Field.Type.TEXT, Field.Type.BYTES));
    var added =
        staging.register(
            Spaces.META, Tables.Meta.ADDED_FIELDS, Codec.json(AddedFields.class), AddedFields.NONE);
    addedFields = grown(added.get(), register.get().tables, clock.read());
    if (!addedFields.equals(added.get())) {
      added.set(addedFields);
    }
    if (staging.store().lastBatch() == 0 || !tables.equals(register.get().tables)) {
      register.set(new Stored(place, tables, register.get().inUse()));
    }
  }

  /** The leader's own release is the active one. */
  public void activated() {
    Stored stored = register.get();
    List<Integer> used = longer(stored.inUse(), ownSizes, (_, one, other) -> Math.max(one, other));
    if (!used.equals(stored.inUse())) {
      register.set(new Stored(stored.place, stored.tables, used));
    }
  }

  private static List<Integer> sizes(List<Layout> tables) {
    return tables.stream().map(table -> table.fields.size()).toList();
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

  private static Layout merge(Deployment service, Layout stored, Layout own, int used) {
    String where = service.name() + "." + stored.name;
    same(
        where,
        stored.name + (stored.scannable ? " (scannable)" : ""),
        own.name + (own.scannable ? " (scannable)" : ""));
    return new Layout(
        stored.name,
        stored.scannable,
        longer(stored.fields, own.fields, (field, a, b) -> field < used ? same(where, a, b) : b));
  }

  private static <T> T same(String where, T stored, T own) {
    if (!stored.equals(own)) {
      throw new IllegalStateException(
          "%s was stored with %s where the loaded jar has %s. Add tables and fields only at the end"
              .formatted(where, stored, own));
    }
    return stored;
  }

  private interface Merge<T> {
    T apply(int index, T stored, T own);
  }

  private static <T> List<T> longer(List<T> stored, List<T> own, Merge<T> merge) {
    var merged = new ArrayList<>(stored.size() > own.size() ? stored : own);
    for (int i = 0; i < Math.min(stored.size(), own.size()); i++) {
      merged.set(i, merge.apply(i, stored.get(i), own.get(i)));
    }
    return merged;
  }

  private static List<String> fieldNames(Deployment service, Layout table) {
    return table.fields.stream()
        .map(field -> String.join(".", service.name(), table.name, field.name))
        .toList();
  }

  /** As {@code service.table.field}, also if this leader's own code lacks it. */
  public String fieldName(int table, int cell) {
    return fieldNames.get(table).get(cell - 1);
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
