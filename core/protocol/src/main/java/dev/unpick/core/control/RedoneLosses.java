package dev.unpick.core.control;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The losses of each redo whose history is retained, by its repair. */
public record RedoneLosses(SortedMap<Long, Losses> byRepair) {
  public static final RedoneLosses NONE = new RedoneLosses(new TreeMap<>());

  public RedoneLosses with(long repair, Map<Integer, HistoryLost> losses, long horizon) {
    var all = new TreeMap<>(byRepair);
    all.values()
        .removeIf(
            it -> it.byPartition().values().stream().allMatch(lost -> lost.untilClock() < horizon));
    all.put(repair, new Losses(losses));
    return new RedoneLosses(all);
  }
}
