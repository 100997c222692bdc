package dev.unpick.storage.values;

import dev.unpick.model.store.Store;
import dev.unpick.storage.values.SpaceBuffer.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a space. Each round takes a page from every layer, and is complete up to the end of
 * the shortest full page. Another round is needed only if deletions left too few entries.
 */
final class RangeScan {
  private static final int MAX_PAGE = 1 << 20;

  private final List<SpaceBuffer> newestFirst;
  private final RocksValues rocks;
  private final int space;
  private final byte @Nullable [] to;
  private final TreeMap<byte[], Change> round = new TreeMap<>(Keys.ORDER);

  /** Where the present round stops being complete, or null if it reaches the end of the range. */
  private byte @Nullable [] resumeAt;

  RangeScan(List<SpaceBuffer> newestFirst, RocksValues rocks, int space, byte @Nullable [] to) {
    this.newestFirst = newestFirst;
    this.rocks = rocks;
    this.space = space;
    this.to = to;
  }

  List<Store.Entry> run(byte[] from, int limit) {
    var found = new ArrayList<Store.Entry>();
    int pageSize = Math.min(limit, MAX_PAGE);
    for (byte[] start = from; start != null && found.size() < limit; start = resumeAt) {
      readRound(start, pageSize);
      for (Change change : (resumeAt == null ? round : round.headMap(resumeAt)).values()) {
        if (change.value() != null && found.size() < limit) {
          found.add(new Store.Entry(change.key(), change.value()));
        }
      }
      pageSize = Math.min(4 * pageSize, MAX_PAGE);
    }
    return found;
  }

  private void readRound(byte[] start, int pageSize) {
    round.clear();
    resumeAt = null;
    byte[] from = start;
    for (SpaceBuffer layer : newestFirst) {
      take(layer.page(from, end(), pageSize), pageSize);
      if (layer.clearedWhole) {
        return;
      }
      from = Keys.max(from, layer.clearedBelow());
    }
    byte[] end = end();
    if (end == null || Keys.isBelow(from, end)) {
      take(rocks.page(space, from, end, pageSize), pageSize);
    }
  }

  private byte @Nullable [] end() {
    return resumeAt == null ? to : resumeAt;
  }

  private void take(List<Change> page, int pageSize) {
    page.forEach(change -> round.putIfAbsent(change.key(), change));
    if (page.size() == pageSize) {
      resumeAt = Keys.successor(page.getLast().key());
    }
  }
}
