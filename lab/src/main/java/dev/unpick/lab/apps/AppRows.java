package dev.unpick.lab.apps;

import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.Value;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.Table;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.TreeMap;

/** The rows of a cluster at rest. A service's rows are copied when they are first asked for. */
public final class AppRows {
  private final Catalog catalog;
  private final List<? extends Store> stores;
  private final Map<String, Map<Integer, NavigableMap<String, RowView>>> services = new HashMap<>();

  private record Stored(String key, Cells cells) implements RowView {
    @Override
    public boolean exists() {
      return cells.exists();
    }

    @Override
    public <T> T get(Field<T> field) {
      return find(field).orElseThrow(() -> new NoSuchElementException(key + " has no " + field));
    }

    @Override
    public <T> Optional<T> find(Field<T> field) {
      return exists() ? Optional.ofNullable(cells.get(field.number()).as(field)) : Optional.empty();
    }

    @Override
    public boolean has(Field<?> field) {
      return cells.get(field.number()) != Value.Missing.ABSENT
          || (exists() && field.type() == Field.Type.COUNTER);
    }
  }

  /** The stores are one replica of each partition, from partition 1 on. */
  public AppRows(Catalog catalog, List<? extends Store> stores) {
    this.catalog = catalog;
    this.stores = stores;
  }

  /** The rows that exist, by key. */
  public NavigableMap<String, RowView> all(Table table) {
    Deployment service = catalog.serviceOrThrow(table.service());
    return services
        .computeIfAbsent(service.name(), _ -> copy(service))
        .getOrDefault(service.tableNumberOrThrow(table.name()), Collections.emptyNavigableMap());
  }

  /** The rows whose keys start with a key and a slash. */
  public NavigableMap<String, RowView> under(Table table, String key) {
    return all(table).subMap(key + "/", true, key + "0", false);
  }

  /** One row, which may not exist. */
  public RowView row(Table table, String key) {
    return all(table).getOrDefault(key, new Stored(key, Cells.EMPTY));
  }

  private Map<Integer, NavigableMap<String, RowView>> copy(Deployment service) {
    var tables = new HashMap<Integer, NavigableMap<String, RowView>>();
    int first = service.firstPartition() - 1;
    for (Store store : stores.subList(first, first + service.partitions())) {
      new Archive(store)
          .forEachRow(
              (row, cells) -> {
                if (cells.exists()) {
                  tables
                      .computeIfAbsent(row.table(), _ -> new TreeMap<>())
                      .put(row.key(), new Stored(row.key(), cells));
                }
              });
    }
    return tables;
  }
}
