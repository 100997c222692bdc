package dev.unpick.core.replay;

import dev.unpick.core.history.Rows;
import dev.unpick.core.history.Terms;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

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
  ScanIndex(int table, Stream<String> drafted) {
    this.table = table;
    drafted.forEach(this::redrafted);
  }

  int size() {
    return candidates.size() + changes.size() + looks.size();
  }

  void redrafted(String key) {
    candidates.put(key, false);
  }

  void changesAt(Position position, String key) {
    changes.add(new Dated(position, key));
  }

  /**
   * The first keys that exist just before a position, with {@code from <= key < to}. It may be
   * paused, and keeps what it has found.
   */
  List<String> keys(
      String from,
      String to,
      int limit,
      Position position,
      Predicate<RowRef> exists,
      KeyView view) {
    moveTo(position);
    var found = new ArrayList<String>();
    for (String start = from; start.compareTo(to) < 0; ) {
      String end = load(start, to, limit, view);
      for (var next = candidates.ceilingEntry(start);
          next != null && next.getKey().compareTo(end) < 0;
          next = candidates.higherEntry(next.getKey())) {
        if (next.getValue() || lookAt(next.getKey(), position, exists, view)) {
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

  private void moveTo(Position position) {
    while (!looks.isEmpty() && position.isBefore(looks.getLast().position)) {
      redrafted(looks.removeLast().key);
    }
    while (!changes.isEmpty() && changes.first().position.isBefore(position)) {
      redrafted(changes.removeFirst().key);
    }
  }

  private boolean lookAt(String key, Position position, Predicate<RowRef> exists, KeyView view) {
    var row = new RowRef(table, key);
    boolean present = exists.test(row);
    Position next = view.history().ceiling(Terms.row(row), Terms.sets(Cells.EXISTENCE), position);
    if (next != null) {
      changesAt(next, key);
    }
    looks.add(new Dated(position, key));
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
      String following = loaded.higherKey(start);
      boolean joins = following != null && following.compareTo(to) <= 0;
      String gapEnd = following != null && joins ? following : to;
      int size = Math.clamp(Math.max(limit, looks.size()), LEAST_PAGE, LARGEST_PAGE);
      Rows.Candidates page = view.draft.pastKeys(view.history(), table, start, gapEnd, size);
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
