package dev.unpick.core.link;

import dev.unpick.core.link.RelayMessage.Carried;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's side of the relay. It keeps a partition's last parcel for each silent one with
 * which it repairs or has a backlog, and delivers it when their parts are reversed. Their senders
 * still have the packets, so a loss costs one more turn. A parcel that waits for long is stored all
 * the same, or leaders that last less than a turn would never deliver one.
 */
public final class RelayStore {
  private static final long ROUND_MICROS = 250_000;

  /** A receiver may drop what it has no room for, so a parcel is repeated, ever more rarely. */
  private static final int LONGEST_PAUSE_ROUNDS = 16;

  /** Two partitions that have both been up for this many rounds need no parcel. */
  private static final int TOGETHER_ROUNDS = 8;

  /**
   * A parcel is stored after so many rounds, and again each time that it has waited twice as long.
   */
  private static final int UNSTORED_ROUNDS = 2;

  private static final long ROOM_BYTES = 4 * QuotaMeter.LIMIT;

  private final Outputs post;
  private final StateTable<Route, Parcel> stored;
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

  private record Parcel(int to, Carried delivery) {
    static final Codec<Parcel> CODEC =
        new Codec<>(
            (out, it) -> RelayMessage.write(out.count(it.to), it.delivery),
            in -> new Parcel(in.count(), (Carried) RelayMessage.read(in)));
  }

  private static final class Held {
    Carried delivery;

    /** The edition that the store has, if any. */
    @Nullable Long stored;

    int roundsAway;
    int roundsDue;
    int roundsTogether;

    Held(Carried delivery) {
      this.delivery = delivery;
    }

    int size() {
      return delivery.parcel().length;
    }

    /** Counts a round in which its receiver is silent. */
    boolean isToBeStored() {
      roundsAway++;
      return roundsAway >= UNSTORED_ROUNDS
          && Integer.bitCount(roundsAway) == 1
          && !Objects.equals(stored, delivery.edition());
    }

    /** Counts a round in which it could be delivered. */
    boolean isRepeated() {
      roundsDue++;
      return Integer.bitCount(roundsDue) == 1 || roundsDue % LONGEST_PAUSE_ROUNDS == 0;
    }
  }

  public RelayStore(Staging staging, Outputs post) {
    this.post = post;
    stored =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.RELAYED_PARCELS,
            route -> new Encoder().count(route.from).count(route.to).toBytes(),
            Parcel.CODEC);
    for (StateTable.Found<Parcel> found : stored.all(Tables.Control.RELAYED_PARCELS)) {
      var held = new Held(found.value().delivery);
      var route = new Route(held.delivery.peer(), found.value().to);
      held.stored = held.delivery.edition();
      parcels.put(route, held);
      bytes += held.size();
      backlogs.put(route.pair(), 0);
    }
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
    var delivery = new Carried(from, parcel.edition(), parcel.parcel());
    Held last = parcels.get(route);
    int replaced = last == null ? 0 : last.size();
    if (bytes - replaced < ROOM_BYTES) {
      Held held = parcels.computeIfAbsent(route, _ -> new Held(delivery));
      held.delivery = delivery;
      held.roundsDue = 0;
      held.roundsTogether = 0;
      bytes += held.size() - replaced;
    }
  }

  private void drop(Predicate<Route> unwanted) {
    for (Route route : parcels.keySet().stream().filter(unwanted).toList()) {
      Held held = Objects.requireNonNull(parcels.remove(route));
      bytes -= held.size();
      if (held.stored != null) {
        stored.put(route, null);
      }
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
      drop(route -> !backlogs.containsKey(route.pair()));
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
    for (Map.Entry<Route, Held> entry : parcels.entrySet()) {
      Route route = entry.getKey();
      Held held = entry.getValue();
      Quota quota = quotas.computeIfAbsent(route.to, _ -> Quota.ofBytes(QuotaMeter.LIMIT));
      boolean together = !silent.test(route.from) && !silent.test(route.to);
      held.roundsTogether = together ? held.roundsTogether + 1 : 0;
      if (!silent.test(route.to)) {
        held.roundsAway = 0;
      } else if (held.isToBeStored()) {
        held.stored = held.delivery.edition();
        stored.put(route, new Parcel(route.to, held.delivery));
      }
      if (together || silent.test(route.to)) {
        held.roundsDue = 0;
      } else if (!quota.isSpent() && held.isRepeated()) {
        quota.spend(held.size());
        post.send(route.to, new Frame.Relayed(held.delivery));
      }
    }
    drop(route -> Objects.requireNonNull(parcels.get(route)).roundsTogether > TOGETHER_ROUNDS);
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
