package dev.unpick.core.link;

import dev.unpick.core.link.RelayMessage.Carried;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.Quota;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * The coordinator's side of the relay. It keeps a partition's last parcel for each silent one with
 * which it repairs or has a backlog, and delivers it when their parts are reversed. It has them
 * only in memory: their senders still have the packets, so a loss costs one more turn.
 */
public final class RelayStore {
  private static final long ROUND_MICROS = 250_000;

  /** A receiver may drop what it has no room for, so a parcel is repeated, ever more rarely. */
  private static final int LONGEST_PAUSE_ROUNDS = 16;

  /** Two partitions that have both been up for this many rounds need no parcel. */
  private static final int TOGETHER_ROUNDS = 8;

  private static final long ROOM_BYTES = 4 * QuotaMeter.LIMIT;

  private final Outputs post;
  private final Map<Route, Held> parcels =
      new TreeMap<>(Comparator.comparingInt(Route::to).thenComparingInt(Route::from));

  /** The pairs with a backlog, each with the rounds for which both have been up. */
  private final Map<Route, Integer> backlogs = new HashMap<>();

  private boolean hadRepairs;
  private long bytes;
  private long roundAt;

  private record Route(int from, int to) {
    /** The same for both directions. */
    Route pair() {
      return new Route(Math.min(from, to), Math.max(from, to));
    }
  }

  private static final class Held {
    final Carried delivery;
    int roundsDue;
    int roundsTogether;

    Held(Carried delivery) {
      this.delivery = delivery;
    }

    /** Counts a round in which it could be delivered. */
    boolean isRepeated() {
      roundsDue++;
      return Integer.bitCount(roundsDue) == 1 || roundsDue % LONGEST_PAUSE_ROUNDS == 0;
    }
  }

  public RelayStore(Outputs post) {
    this.post = post;
  }

  public void take(int from, RelayMessage message) {
    switch (message) {
      case Carried parcel -> keep(from, parcel);
      case RelayMessage.Backlog(List<Integer> peers) ->
          peers.forEach(peer -> backlogs.put(new Route(from, peer).pair(), 0));
      case RelayMessage.Wanted _ -> {} // Only partitions are told that.
    }
  }

  private void keep(int from, Carried parcel) {
    var route = new Route(from, parcel.peer());
    Held last = parcels.remove(route);
    bytes -= last == null ? 0 : last.delivery.parcel().length;
    if (bytes < ROOM_BYTES) {
      parcels.put(route, new Held(new Carried(from, parcel.edition(), parcel.parcel())));
      bytes += parcel.parcel().length;
    }
  }

  /**
   * Delivers parcels and asks for new ones, if it is time.
   *
   * @param repairing all partitions while a repair is open, and otherwise none
   * @param peers gives those with which a partition repairs
   */
  public void run(
      List<Integer> repairing, IntFunction<Set<Integer>> peers, IntPredicate silent, long now) {
    if (hadRepairs && repairing.isEmpty()) {
      keepOnlyBacklogs();
    }
    hadRepairs = !repairing.isEmpty();
    if (Math.abs(now - roundAt) < ROUND_MICROS) {
      return;
    }
    roundAt = now;
    deliver(silent);
    Map<Integer, Set<Integer>> absent = absentWithBacklogs(silent);
    for (int partition : repairing) {
      for (int peer : silent.test(partition) ? Set.<Integer>of() : peers.apply(partition)) {
        if (silent.test(peer)) {
          absent.computeIfAbsent(partition, _ -> new TreeSet<>()).add(peer);
        }
      }
    }
    absent.forEach(this::ask);
  }

  private void keepOnlyBacklogs() {
    parcels.keySet().removeIf(route -> !backlogs.containsKey(route.pair()));
    bytes = parcels.values().stream().mapToLong(it -> it.delivery.parcel().length).sum();
  }

  /** By partition that is up. Whoever has taken packets must be asked for its acknowledgements. */
  private Map<Integer, Set<Integer>> absentWithBacklogs(IntPredicate silent) {
    var absent = new TreeMap<Integer, Set<Integer>>();
    backlogs.replaceAll(
        (pair, rounds) -> {
          boolean firstIsUp = !silent.test(pair.from);
          if (firstIsUp == silent.test(pair.to)) {
            absent
                .computeIfAbsent(firstIsUp ? pair.from : pair.to, _ -> new TreeSet<>())
                .add(firstIsUp ? pair.to : pair.from);
          }
          return firstIsUp && !silent.test(pair.to) ? rounds + 1 : 0;
        });
    backlogs.values().removeIf(rounds -> rounds > TOGETHER_ROUNDS);
    return absent;
  }

  private void deliver(IntPredicate silent) {
    var quotas = new TreeMap<Integer, Quota>();
    for (var each = parcels.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Route, Held> entry = each.next();
      Route route = entry.getKey();
      Held held = entry.getValue();
      Quota quota = quotas.computeIfAbsent(route.to, _ -> Quota.ofBytes(QuotaMeter.LIMIT));
      boolean together = !silent.test(route.from) && !silent.test(route.to);
      held.roundsTogether = together ? held.roundsTogether + 1 : 0;
      if (held.roundsTogether > TOGETHER_ROUNDS) {
        each.remove();
        bytes -= held.delivery.parcel().length;
      } else if (together || silent.test(route.to)) {
        held.roundsDue = 0;
      } else if (!quota.isSpent() && held.isRepeated()) {
        quota.spend(held.delivery.parcel().length);
        post.send(route.to, new Frame.Relayed(held.delivery));
      }
    }
  }

  private void ask(int partition, Set<Integer> absent) {
    var held = new TreeMap<Integer, Long>();
    for (int peer : absent) {
      Held last = parcels.get(new Route(partition, peer));
      if (last != null || bytes < ROOM_BYTES) {
        held.put(peer, last == null ? 0 : last.delivery.edition());
      }
    }
    post.send(partition, new Frame.Relayed(new RelayMessage.Wanted(held)));
  }
}
