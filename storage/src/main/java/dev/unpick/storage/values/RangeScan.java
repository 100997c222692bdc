package dev.unpick.storage.values;

import dev.unpick.model.Quota;
import dev.unpick.model.store.Store;
import dev.unpick.storage.file.Gate;
import dev.unpick.storage.values.SpaceBuffer.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a space. Each round takes a page from every layer, and is complete up to the end of
 * the shortest full page. Another round is needed only if that left the quota unspent.
 */
final class RangeScan {
  private static final int MAX_PAGE = 1 << 20;

  private final Supplier<List<SpaceBuffer>> newestFirst;
  private final Gate gate;
  private final RocksValues rocks;
  private final int space;
  private final byte @Nullable [] to;
  private final TreeMap<byte[], Change> round = new TreeMap<>(Keys.ORDER);

  /** Where the present round stops being complete, or null if it reaches the end of the range. */
  private byte @Nullable [] resumeAt;

  RangeScan(
      Supplier<List<SpaceBuffer>> newestFirst,
      RocksValues rocks,
      Gate gate,
      int space,
      byte @Nullable [] to) {
    this.newestFirst = newestFirst;
    this.rocks = rocks;
    this.gate = gate;
    this.space = space;
    this.to = to;
  }

  List<Store.Entry> run(byte[] from, Quota quota) {
    var found = new ArrayList<Store.Entry>();
    int pageSize = Math.min(quota.itemsLeft(), MAX_PAGE);
    for (byte[] start = from; start != null && !quota.isSpent(); start = resumeAt) {
      readRound(start, pageSize);
      for (Change change : (resumeAt == null ? round : round.headMap(resumeAt)).values()) {
        if (change.value() != null && !quota.isSpent()) {
          found.add(new Store.Entry(change.key(), change.value()));
          quota.spend(found.getLast().bytes());
        }
      }
      pageSize = Math.min(4 * pageSize, MAX_PAGE);
    }
    return found;
  }

  private void readRound(byte[] start, int pageSize) {
    round.clear();
    resumeAt = null;
    byte[] from = gate.read(() -> readLayers(start, pageSize));
    byte[] end = end();
    if (from != null && (end == null || Keys.isBelow(from, end))) {
      var quota = Quota.page(pageSize);
      take(gate.whileOpen(() -> rocks.page(space, from, end, quota)), quota);
    }
  }

  /** Returns where RocksDB's entries count from, or null if none do. */
  private byte @Nullable [] readLayers(byte[] start, int pageSize) {
    byte[] from = start;
    for (SpaceBuffer layer : newestFirst.get()) {
      var quota = Quota.page(pageSize);
      take(layer.page(from, end(), quota), quota);
      if (layer.clearedWhole) {
        return null;
      }
      from = Keys.max(from, layer.clearedBelow());
    }
    return from;
  }

  private byte @Nullable [] end() {
    return resumeAt == null ? to : resumeAt;
  }

  private void take(List<Change> page, Quota quota) {
    page.forEach(change -> round.putIfAbsent(change.key(), change));
    if (quota.isSpent()) {
      resumeAt = Keys.successor(page.getLast().key());
    }
  }
}
