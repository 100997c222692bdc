package dev.unpick.core.replay;

import dev.unpick.core.history.Rows;
import dev.unpick.core.history.Terms;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which keys of one table exist in a draft, at the position that its replay has reached. A key is
 * looked at again only when something inserts or deletes it, so a scan passes over the keys that
 * are gone once, and not once for each scan.
 */
public final class ScanIndex {
  private static final int LEAST_PAGE = 32;
  private static final int LARGEST_PAGE = 1024;

  private final int table;

  /** True for a key that exists, and false for one that has to be looked at. */
  private final TreeMap<String, Boolean> candidates = new TreeMap<>();

  /** The ranges whose stored keys have become candidates: the end, excluded, by the start. */
  private final TreeMap<String, String> loaded = new TreeMap<>();

  /** After each of these positions, its key has to be looked at again. */
  private final TreeSet<Dated> changes = new TreeSet<>();

  /** Where each key was looked at, in rising order. A replay that goes back forgets those. */
  private final ArrayDeque<Dated> looks = new ArrayDeque<>();

  /** The last of the looks that have been let go. It cannot go back before that. */
  private Position settled = Position.START;

  private long lookCount;

  /** Those of the loaded ranges that were rows when they were loaded. */
  private final Set<String> live = new HashSet<>();

  /** Redrafted keys that need not be candidates before the next load. A spill has them all. */
  private final List<String> unloaded = new ArrayList<>(0);

  /** Every load has seen the actions up to here. */
  private Position loadedAt = Position.END;

  /** The keys whose existence the draft changes. Null once some of them are only in its spill. */
  private @Nullable TreeSet<String> drafted;

  /** A live action has inserted or deleted a row. */
  public record Replaced(RowRef row, Position position) {}

  private record Dated(Position position, String key) implements Comparable<Dated> {
    @Override
    public int compareTo(Dated other) {
      int order = position.compareTo(other.position);
      return order != 0 ? order : key.compareTo(other.key);
    }
  }

  /** It is given the keys whose existence the draft changes. */
  ScanIndex(int table, Stream<String> changed, boolean spilled) {
    this.table = table;
    drafted = spilled ? null : new TreeSet<>();
    changed.forEach(this::redrafted);
  }

  /** Loading a range now finds the keys that the draft has changed there. */
  void spilled() {
    drafted = null;
    unloaded.clear();
    String gap = "";
    for (var range : loaded.entrySet()) {
      candidates.subMap(gap, range.getKey()).clear();
      gap = range.getValue();
    }
    candidates.tailMap(gap).clear();
  }

  int size() {
    return candidates.size() + unloaded.size() + changes.size() + looks.size();
  }

  /** How many keys a fresh index might have to look at again. */
  long lookCount() {
    return lookCount;
  }

  /** The replay is not expected to go back before a position. */
  void settle(Position position) {
    while (!looks.isEmpty() && looks.getFirst().position.isBefore(position)) {
      settled = looks.removeFirst().position;
    }
  }

  boolean serves(Position position) {
    return !position.isBefore(settled);
  }

  void redrafted(String key) {
    if (isLoaded(key)) {
      candidates.put(key, false);
    } else {
      unloaded.add(key);
    }
    if (drafted != null) {
      drafted.add(key);
    }
  }

  private boolean isLoaded(String key) {
    var range = loaded.floorEntry(key);
    return range != null && key.compareTo(range.getValue()) < 0;
  }

  void changesAt(Position position, String key) {
    changes.add(new Dated(position, key));
  }

  /**
   * The first keys that exist just before a position, with {@code from <= key < to}. It may be
   * paused, and keeps what it has found.
   *
   * @param recorded a scan that history has at that position, and that covers the start
   * @param published whether history has a row there
   */
  List<String> keys(
      String from,
      String to,
      int limit,
      Position position,
      Reads.@Nullable Scan recorded,
      Function<RowRef, Value> published,
      KeyView view) {
    var found = new ArrayList<String>();
    String start = recorded == null ? from : amend(recorded, from, to, position, view, found);
    if (found.size() >= limit) {
      return found.subList(0, limit);
    }
    while (start.compareTo(to) < 0) {
      moveTo(position);
      String end = load(start, to, limit, view);
      for (var next = candidates.ceilingEntry(start);
          next != null && next.getKey().compareTo(end) < 0;
          next = candidates.higherEntry(next.getKey())) {
        if (next.getValue() || lookAt(next.getKey(), position, published, view)) {
          found.add(next.getKey());
          if (found.size() == limit) {
            return found;
          }
        }
      }
      start = end;
    }
    return found;
  }

  /**
   * Finds the keys that a recorded scan would now find, with no search of history. Returns how far
   * it has got, which is nowhere if the draft changes many of them.
   */
  private String amend(
      Reads.Scan recorded,
      String from,
      String to,
      Position position,
      KeyView view,
      List<String> found) {
    if (drafted == null) {
      return from;
    }
    String end = recorded.to().compareTo(to) < 0 ? recorded.to() : to;
    var keys = new TreeSet<>(recorded.keys());
    // Loading a first page costs more than passing many keys that are in memory.
    int left = (loaded.isEmpty() ? LARGEST_PAGE : LEAST_PAGE) + 2 * keys.size();
    for (String key : drafted.subSet(from, end)) {
      if (--left < 0) {
        return from;
      }
      Value was = keys.contains(key) ? Value.Flag.TRUE : Value.Missing.ABSENT;
      if (view.value(new RowRef(table, key), 0, position, () -> was).equals(Value.Flag.TRUE)) {
        keys.add(key);
      } else {
        keys.remove(key);
      }
    }
    found.addAll(keys.subSet(from, end));
    return end;
  }

  private void moveTo(Position position) {
    while (!looks.isEmpty() && position.isBefore(looks.getLast().position)) {
      candidates.put(looks.removeLast().key, false);
    }
    while (!changes.isEmpty() && changes.first().position.isBefore(position)) {
      candidates.put(changes.removeFirst().key, false);
    }
  }

  private boolean lookAt(
      String key, Position position, Function<RowRef, Value> published, KeyView view) {
    var row = new RowRef(table, key);

    Position next = view.history().ceiling(Terms.row(row), Terms.sets(Cells.EXISTENCE), position);
    boolean isAsLoaded = next == null && !loadedAt.isBefore(position);
    Supplier<Value> history =
        () ->
            !isAsLoaded
                ? published.apply(row)
                : live.contains(key) ? Value.Flag.TRUE : Value.Missing.ABSENT;
    boolean present = view.value(row, 0, position, history).equals(Value.Flag.TRUE);
    if (next != null) {
      changesAt(next, key);
    }
    looks.add(new Dated(position, key));
    lookCount++;
    if (present) {
      candidates.put(key, true);
    } else {
      candidates.remove(key);
    }
    view.step();
    return present;
  }

  /** Loads the keys from a start on, unless they are. Returns how far they are, up to an end. */
  private String load(String start, String to, int limit, KeyView view) {
    var range = loaded.floorEntry(start);
    boolean adjoins = range != null && range.getValue().compareTo(start) >= 0;
    String end = range != null && adjoins ? range.getValue() : start;
    if (end.equals(start)) {
      unloaded.forEach(key -> candidates.put(key, false));
      unloaded.clear();
      String following = loaded.higherKey(start);
      boolean joins = following != null && following.compareTo(to) <= 0;
      String gapEnd = following != null && joins ? following : to;
      int size = Math.clamp(Math.max(limit, lookCount), LEAST_PAGE, LARGEST_PAGE);
      Rows.Candidates page = view.draft.pastKeys(view.history(), table, start, gapEnd, size);
      page.live().stream().filter(key -> key.compareTo(page.until()) < 0).forEach(live::add);
      loadedAt = Position.min(loadedAt, view.complete());
      page.keys().forEach(key -> candidates.putIfAbsent(key, false));
      end =
          joins && page.until().equals(gapEnd)
              ? Objects.requireNonNull(loaded.remove(gapEnd))
              : page.until();
      loaded.put(range != null && adjoins ? range.getKey() : start, end);
    }
    return end.compareTo(to) < 0 ? end : to;
  }
}
