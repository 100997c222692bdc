package dev.unpick.core.inspect;

import dev.unpick.core.decision.GroupKey;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Query;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * A call that a posting led to is taken back by that posting's reversal, so nobody may change it.
 * Releases before 0.4.0 did not mark such calls, and only a climb through their callers finds them.
 */
final class UnmarkedCalls {
  private static final int MOST_LEVELS = 64;

  private UnmarkedCalls() {}

  /**
   * Throws if a posting has led to one of some actions, or may have. Returns whether any is such an
   * old call.
   */
  static boolean check(Partitions partitions, List<ActionId> actions) {
    List<Query.Called> level = callers(partitions, actions, true);
    boolean anyUnmarked = level.stream().anyMatch(Query.Called::unmarked);
    // By action of the level reached, a call that it has led to.
    var starts = new LinkedHashMap<ActionId, Query.Called>();
    for (Query.Called call : level) {
      starts.put(call.action(), call);
    }
    for (int depth = 0; !level.isEmpty(); depth++) {
      var above = new LinkedHashMap<ActionId, Query.Called>();
      for (Query.Called call : level) {
        Query.Called start = Objects.requireNonNull(starts.get(call.action()));
        if (call.caller() == null) {
          throw GroupKey.notForPosting(start.action());
        }
        if (depth < MOST_LEVELS) {
          above.merge(call.caller(), start, (one, other) -> one.unmarked() ? one : other);
        } else if (start.unmarked()) {
          throw new IllegalArgumentException(
              "%s is from before release 0.4.0, and over %d calls deep, so a posting may have led to it. Undo or amend the request that began its chain"
                  .formatted(start.action(), MOST_LEVELS));
        }
      }
      starts = above;
      level = callers(partitions, above.keySet(), false);
    }
    return anyUnmarked;
  }

  private static List<Query.Called> callers(
      Partitions partitions, Collection<ActionId> actions, boolean ifUnmarked) {
    var asks = new ArrayList<Leaders.Ask>();
    actions.stream()
        .collect(Collectors.groupingBy(partitions::holding, TreeMap::new, Collectors.toList()))
        .forEach(
            (partition, own) ->
                own.stream()
                    .gather(Gatherers.windowFixed(Query.MAX_IDS))
                    .forEach(
                        some ->
                            asks.add(
                                new Leaders.Ask(
                                    partition, new Query.FindCallers(some, ifUnmarked)))));
    return partitions.askInTurns(asks, Query.Callers.class).stream()
        .flatMap(answer -> answer.items().stream())
        .toList();
  }
}
