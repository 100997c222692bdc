package dev.unpick.node.replica;

import dev.unpick.node.replica.Balancer.Load;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Chooses which of a node's leaders go to which fellow. A node's level is its leaders over its
 * capacity, less the groups that prefer it. A leader moves only from a higher level to a clearly
 * lower one, and its preferred node counts as a little lower. Each move lowers one sum, so moves
 * end while capacities stay. Thread-safe. See journal/leaders-settle.md.
 */
final class LeaderShares {
  /** A node that has only just started is slow, and may be about to die again. */
  static final int FIT_ROUNDS = 5;

  /**
   * A move costs a group its part of a repair in memory, and a cold leader would fall behind a
   * saturated machine. Balance can wait this long.
   */
  static final int PRESSED_ROUNDS = 60;

  /** A move would prolong a switch. One that lasts longer may be waiting for this very node. */
  static final int SWITCH_ROUNDS = 15;

  /** A leader that is no older has little to lose. */
  private static final int FRESH_ROUNDS = 20;

  /** By then a move shows in what both nodes tell their fellows. */
  private static final int NEWS_ROUNDS = 3;

  private static final double LEAST_GAIN = 2;
  private static final double PREFERENCE = 4;

  /** As good as none, but nodes that all have no capacity still share evenly. */
  private static final double LEAST_CAPACITY = 1e-4;

  /** The first round's moves to one fellow, for leaders that need not go gently. */
  private static final int QUICK_START = 8;

  /**
   * What a node tells its fellows.
   *
   * @param due the groups that prefer it
   * @param thirds see {@link Capacity}
   * @param busy whether any of its leaders has work
   */
  record Standing(int leaders, int due, int thirds, boolean busy) {
    /** Halfway through a change by one leader, after some others. */
    private double level(double change) {
      double capacity = Math.max(LEAST_CAPACITY, (double) thirds / Capacity.FULL);
      return (leaders + change) / capacity - due;
    }
  }

  /** A fellow that is cold is still warming up, and this node is not. */
  record Fellow(Standing standing, boolean cold) {}

  /** A group that this node leads. */
  record Led(int group, String preferred, List<String> members, Load load) {}

  private static final class Tenure {
    final long since;
    long offeredIn;
    Led led;

    Tenure(long since, Led led) {
      this.since = since;
      this.led = led;
    }
  }

  private static final class Taker {
    final long since;
    int wantedRounds;

    /** Since it was last wanted to take none. Each lets one more go in a round. */
    int taken;

    Taker(long since) {
      this.since = since;
    }
  }

  private record Move(String to, long round) {}

  private final String self;
  private final Map<Integer, Tenure> tenures = new HashMap<>();
  private final Map<String, Taker> takers = new HashMap<>();
  private final Map<Integer, Move> moves = new HashMap<>();
  private Map<String, Fellow> fellows = Map.of();
  private int due;
  private boolean isBusy;
  private int thirds = Capacity.FULL;
  private long round;
  private int switchingRounds;
  private long gainedIn;
  private long slowedIn;

  LeaderShares(String self) {
    this.self = self;
  }

  /**
   * Once a second. Returns the fellow that each of some groups should go to. If that one's replica
   * turns out to be unfit, say so by {@link #stays}.
   */
  synchronized Map<Integer, String> plan(
      List<Led> led, int preferredBy, int capacity, Map<String, Fellow> heard) {
    round++;
    due = preferredBy;
    isBusy = led.stream().anyMatch(it -> it.load != Load.IDLE);
    slowedIn = capacity < thirds ? round : slowedIn;
    thirds = capacity;
    fellows = Map.copyOf(heard);
    follow(led);
    takers.keySet().retainAll(heard.keySet());
    var planned = new HashMap<Integer, String>();
    switchingRounds =
        led.stream().anyMatch(it -> it.load == Load.SWITCHING) ? switchingRounds + 1 : 0;
    heard.keySet().stream().sorted().forEach(node -> offer(node, planned));
    return planned;
  }

  /** For a leader that has to go: the best of those that are fit to follow it. */
  synchronized Optional<String> give(int group, String preferred, List<String> fit) {
    moves.remove(group);
    Optional<String> best =
        fit.stream().max(Comparator.comparingDouble(node -> gain(node, preferred)));
    best.ifPresent(node -> moves.put(group, new Move(node, round)));
    return best;
  }

  synchronized void stays(int group) {
    Move move = moves.remove(group);
    Taker taker = move == null ? null : takers.get(move.to);
    if (taker != null) {
      taker.taken = Math.max(0, taker.taken - 1);
    }
  }

  /** Without the leaders that are on their way out. */
  synchronized Standing standing() {
    int leaving = (int) moves.keySet().stream().filter(tenures::containsKey).count();
    return new Standing(tenures.size() - leaving, due, thirds, isBusy);
  }

  private void follow(List<Led> led) {
    moves.values().removeIf(move -> round - move.round >= NEWS_ROUNDS);
    tenures.keySet().retainAll(led.stream().map(Led::group).collect(Collectors.toSet()));
    int before = tenures.size();
    for (Led each : led) {
      tenures.computeIfAbsent(each.group, _ -> new Tenure(round, each)).led = each;
    }
    gainedIn = tenures.size() > before ? round : gainedIn;
  }

  private void offer(String node, Map<Integer, String> planned) {
    Taker taker = takers.computeIfAbsent(node, _ -> new Taker(round));
    List<Tenure> offers =
        tenures.values().stream()
            .filter(it -> it.led.members.contains(node) && !moves.containsKey(it.led.group))
            .sorted(
                Comparator.comparingDouble((Tenure it) -> -preference(node, it.led.preferred))
                    .thenComparingLong(it -> it.offeredIn)
                    .thenComparingLong(it -> -it.since)
                    .thenComparingInt(it -> it.led.group))
            .toList();
    double slope = slope(node);
    if (offers.isEmpty() || !pays(slope, node, offers.getFirst())) {
      if (movesTo(node) == 0) {
        taker.wantedRounds = 0;
        taker.taken = 0;
      }
      return;
    }
    taker.wantedRounds++;
    // The fellow may have slowed down or gained leaders too, and not have said so yet.
    if (round - slowedIn < NEWS_ROUNDS - 1
        || (round - gainedIn < NEWS_ROUNDS - 1 && taker.wantedRounds < FIT_ROUNDS)) {
      return;
    }
    int offered = 0;
    for (Tenure tenure : offers) {
      if (offered < room(node, taker, tenure) && pays(slope, node, tenure)) {
        tenure.offeredIn = round;
        moves.put(tenure.led.group, new Move(node, round));
        planned.put(tenure.led.group, node);
        offered++;
        slope = slope(node);
      }
    }
    taker.taken += offered;
  }

  /**
   * How many such leaders may go to the fellow in this round. Busy ones go one at first, and twice
   * as many in each next round, so that it compiles a leader's code under a part of the load.
   */
  private int room(String node, Taker taker, Tenure tenure) {
    Fellow fellow = fellows.get(node);
    Load load = tenure.led.load;
    if (fellow == null || round - taker.since + 1 < FIT_ROUNDS) {
      return 0;
    }
    if (switchingRounds > 0 && switchingRounds <= SWITCH_ROUNDS) {
      return 0;
    }
    if (load == Load.IDLE) {
      return QUICK_START + taker.taken;
    }
    boolean couldHaveWonIt = taker.since < tenure.since && round - tenure.since < FRESH_ROUNDS;
    boolean isQuicker = fellow.standing.thirds > thirds;
    if (fellow.cold) {
      return 0;
    }
    if (couldHaveWonIt || isQuicker) {
      return QUICK_START + taker.taken;
    }
    int patience = load == Load.BUSY ? FIT_ROUNDS : PRESSED_ROUNDS;
    return taker.wantedRounds < patience ? 0 : 1 + taker.taken;
  }

  private boolean pays(double slope, String node, Tenure tenure) {
    return slope + preference(node, tenure.led.preferred) > LEAST_GAIN;
  }

  private double gain(String node, String preferred) {
    return slope(node) + preference(node, preferred);
  }

  private double preference(String node, String preferred) {
    return preferred.equals(node) ? PREFERENCE : preferred.equals(self) ? -PREFERENCE : 0;
  }

  /** Each other fellow is taken to be giving it as many as this node is. */
  private double slope(String node) {
    Fellow fellow = fellows.get(node);
    if (fellow == null) {
      return -Double.MAX_VALUE;
    }
    return standing().level(-0.5) - fellow.standing.level(movesTo(node) * fellows.size() + 0.5);
  }

  private long movesTo(String node) {
    return moves.values().stream().filter(move -> move.to.equals(node)).count();
  }
}
