package dev.unpick.core.replay;

import dev.unpick.core.exec.Source;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The values that an action once saw, for running it on them again. */
final class SeenValues {
  /** A row can be both read and looked up, at different points. */
  private record Key(int partition, RowRef row, boolean lookedUp, int cell) {
    Key existence() {
      return new Key(partition, row, lookedUp, 0);
    }
  }

  /** The pretend cell of the row at which a scan starts. */
  private static final int SCAN = -1;

  private final Setting setting;
  private final Reads reads;
  private final Map<Key, Value> values = new LinkedHashMap<>();

  /** Of two reads of one cell, the first counts. */
  SeenValues(Setting setting, Reads reads) {
    this.setting = setting;
    this.reads = reads;
    for (Reads.Local read : reads.rows()) {
      add(read.mask(), read.values(), cell -> own(read.row(), cell));
    }
    for (Reads.Remote read : reads.remotes()) {
      add(read.mask(), read.values(), cell -> new Key(read.partition(), read.row(), true, cell));
    }
  }

  private void add(long mask, Cells cells, IntFunction<Key> key) {
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      values.putIfAbsent(key.apply(Cells.first(rest)), cells.get(Cells.first(rest)));
    }
  }

  private Key own(RowRef row, int cell) {
    return new Key(setting.partition(), row, false, cell);
  }

  /** That of a field, or for a row's existence that of its table. */
  private String name(Key key) {
    return setting.catalog().ofPartition(key.partition).cellName(key.row.table(), key.cell);
  }

  /** The tables in which something has changed since, each with its changed fields, by name. */
  SortedMap<String, SortedSet<String>> changes(Source now) {
    var changes = new TreeMap<String, SortedSet<String>>();
    for (Key key : differences(now)) {
      SortedSet<String> fields =
          changes.computeIfAbsent(name(key.existence()), _ -> new TreeSet<>());
      if (key.cell > 0) {
        fields.add(name(key));
      }
    }
    return changes;
  }

  boolean holdIn(Source source) {
    return differences(source).isEmpty();
  }

  /** Whether one of these values is in neither of two sources. */
  boolean differsFromBoth(Source one, Source other) {
    return !Collections.disjoint(differences(one), differences(other));
  }

  private Set<Key> differences(Source other) {
    var keys = new LinkedHashSet<>(values.keySet());
    keys.removeIf(key -> current(key, other).equals(values.get(key)));
    for (Reads.Guard guard : reads.guards()) {
      if (guard.held() != other.atLeast(guard.row(), guard.cell(), guard.floor())) {
        keys.add(own(guard.row(), guard.cell()));
      }
    }
    for (Reads.Scan scan : reads.scans()) {
      int limit = scan.keys().size() + 1;
      if (!scan.keys().equals(other.keys(scan.table(), scan.from(), scan.to(), limit))) {
        keys.add(own(new RowRef(scan.table(), scan.from()), SCAN));
      }
    }
    return keys;
  }

  private static Value current(Key key, Source now) {
    return key.lookedUp
        ? now.remote(key.partition, key.row, now.readPoint(key.partition, key.row), key.cell)
        : now.cell(key.row, key.cell);
  }

  /**
   * These values, on top of the present ones.
   *
   * @param updated the names of the tables and fields that are to be as they are now
   */
  Source over(Source now, Set<String> updated) {
    return new Blend(now, updated);
  }

  private final class Blend implements Source {
    private final Source now;
    private final Set<String> updated;

    Blend(Source now, Set<String> updated) {
      this.now = now;
      this.updated = updated;
    }

    /** A field alone is not updated in a row that has come or gone: that row never was. */
    private boolean isUpdated(Key key) {
      if (updated.isEmpty()) {
        return false;
      }
      Key existence = key.existence();
      return updated.contains(name(existence))
          || (updated.contains(name(key)) && current(existence, now).equals(values.get(existence)));
    }

    private Value value(Key key) {
      Value seen = values.get(key);
      return seen == null || isUpdated(key) ? current(key, now) : seen;
    }

    @Override
    public Value cell(RowRef row, int cell) {
      return value(own(row, cell));
    }

    @Override
    public Value remote(int partition, RowRef row, Position point, int cell) {
      return value(new Key(partition, row, true, cell));
    }

    @Override
    public boolean atLeast(RowRef row, int cell, long floor) {
      Key key = own(row, cell);
      Reads.Guard guard = reads.guardImplying(row, cell, floor);
      if ((guard == null && !values.containsKey(key)) || isUpdated(key)) {
        return now.atLeast(row, cell, floor);
      }
      return guard != null ? guard.held() : value(key).count() >= floor;
    }

    @Override
    public List<String> keys(int table, String from, String to, int limit) {
      List<String> seen = reads.keys(table, from, to, limit);
      return seen == null || isUpdated(own(new RowRef(table, from), 0))
          ? now.keys(table, from, to, limit)
          : seen;
    }

    @Override
    public List<String> scan(
        int table, String from, String to, int limit, Function<List<String>, String> end) {
      List<String> seen = reads.scanned(table, from, to, limit, end);
      return seen == null || isUpdated(own(new RowRef(table, from), 0))
          ? now.keys(table, from, to, limit)
          : seen;
    }

    @Override
    public Position readPoint(int partition, RowRef row) {
      return now.readPoint(partition, row);
    }

    @Override
    public Value replaced(RowRef row, int cell) {
      return now.replaced(row, cell);
    }

    @Override
    public @Nullable String whyTooLarge(Run run) {
      return now.whyTooLarge(run);
    }

    @Override
    public long serial(String sequence, String name) {
      return now.serial(sequence, name);
    }
  }
}
