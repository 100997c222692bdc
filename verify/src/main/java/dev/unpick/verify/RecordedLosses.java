package dev.unpick.verify;

import dev.unpick.model.Position;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import dev.unpick.oracle.LostHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What resumes have lost, as far as the stores show it: the callers that are not on record. */
final class RecordedLosses implements LostHistory {
  private static final int PAGE = 4096;

  private final ClusterCopy copy;
  private final List<Store> stores;
  private final long firstClock;
  private final Map<Integer, Long> lostAfter;
  private final boolean lossesAreKnown;
  private final List<Action> orphans = new ArrayList<>();

  RecordedLosses(ClusterCopy copy) {
    this.copy = copy;
    stores = copy.partitions();
    firstClock = copy.firstClock();
    lostAfter = copy.lostAfter();
    lossesAreKnown = !copy.mayHaveLostOrders();
    for (Store store : stores) {
      var archive = new Archive(store);
      Stream.iterate(
              archive.actions(firstClock - 1, PAGE),
              page -> !page.isEmpty(),
              page -> archive.actions(page.getLast().position().clock(), PAGE))
          .flatMap(List::stream)
          .filter(it -> it.origin() instanceof Origin.Called call && has(call.parent()))
          .forEach(orphans::add);
    }
  }

  @Override
  public boolean has(Position action) {
    Position root = action.name();
    Store store = stores.get(root.partition() - 1);
    synchronized (store) {
      if (root.clock() < firstClock || !mayBeLost(root.partition(), root)) {
        return false;
      }
      byte[] record = store.record(root.clock());
      return record == null || HistoryCodec.header(record).position().issuer() != root.issuer();
    }
  }

  @Override
  public boolean mayHaveShown(Reads.Remote read) {
    return mayBeLost(read.partition(), read.point());
  }

  private boolean mayBeLost(int partition, Position at) {
    return !lossesAreKnown || at.clock() > lostAfter.getOrDefault(partition, Long.MAX_VALUE);
  }

  @Override
  public List<Action> orphans() {
    return orphans;
  }

  @Override
  public boolean mayRepeatWork(long repair) {
    return copy.mayRepeatWork(repair);
  }
}
