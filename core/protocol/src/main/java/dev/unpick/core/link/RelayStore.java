package dev.unpick.core.link;

import dev.unpick.core.link.RelayMessage.Carried;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.Quota;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * The coordinator's side of the relay. While a repair is open it keeps each partition's last parcel
 * for each silent one, and delivers it when their parts are reversed. It has them only in memory:
 * their senders still have the packets, so a loss costs one more turn.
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
  private long bytes;
  private long roundAt;

  private record Route(int from, int to) {}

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

  public void take(int from, Carried parcel) {
    var route = new Route(from, parcel.peer());
    Held last = parcels.remove(route);
    bytes -= last == null ? 0 : last.delivery.parcel().length;
    if (bytes < ROOM_BYTES) {
      parcels.put(route, new Held(new Carried(from, parcel.edition(), parcel.parcel())));
      bytes += parcel.parcel().length;
    }
  }

  /** Call it while no repair is open. */
  public void clear() {
    parcels.clear();
    bytes = 0;
  }

  /**
   * Delivers parcels and asks for new ones, if it is time. The function gives those with which a
   * partition repairs.
   */
  public void run(
      List<Integer> partitions, IntFunction<Set<Integer>> peers, IntPredicate silent, long now) {
    if (Math.abs(now - roundAt) < ROUND_MICROS) {
      return;
    }
    roundAt = now;
    deliver(silent);
    for (int partition : partitions) {
      List<Integer> absent = peers.apply(partition).stream().filter(silent::test).toList();
      if (!absent.isEmpty() && !silent.test(partition)) {
        ask(partition, absent);
      }
    }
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

  private void ask(int partition, List<Integer> absent) {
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
