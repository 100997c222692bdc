package dev.unpick.core.history;

import dev.unpick.model.RowRef;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Where recent scans found no row before their first. The store keeps a mark for each deleted row
 * until it compacts, so without this each scan for a queue's head would pass all that have left it.
 */
final class EmptyStretches {
  /** The least recently scanned is forgotten, and its next scan passes the marks once more. */
  private static final int MOST = 4096;

  /** One for each table and partition key. */
  private final SequencedMap<RowRef, Stretch> stretches = new LinkedHashMap<>();

  /** No row has {@code from <= key < until}. */
  private record Stretch(String from, String until) {
    boolean covers(String key) {
      return from.compareTo(key) <= 0 && key.compareTo(until) < 0;
    }
  }

  /** Where a scan from a key can start instead. */
  String skip(int table, String from) {
    Stretch known = stretches.get(Terms.range(table, from));
    return known != null && known.covers(from) ? known.until : from;
  }

  /** A scan found nothing before a key. */
  void found(int table, String from, String until) {
    // Other partition keys, such as q-1, sort between q and q/1.
    if (from.indexOf('/') >= 0 && from.compareTo(until) < 0) {
      stretches.putLast(Terms.range(table, from), new Stretch(from, until));
    }
    if (stretches.size() > MOST) {
      stretches.pollFirstEntry();
    }
  }

  void exists(RowRef row) {
    if (!stretches.isEmpty()) {
      stretches.computeIfPresent(
          Terms.range(row.table(), row.key()),
          (_, known) -> known.covers(row.key()) ? new Stretch(known.from, row.key()) : known);
    }
  }
}
