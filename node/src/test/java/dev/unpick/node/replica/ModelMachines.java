package dev.unpick.node.replica;

import dev.unpick.node.replica.Balancer.Load;
import dev.unpick.node.replica.LeaderShares.Led;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Machines with the real meters and rules, a second at a time. Each acts at its own moment of the
 * second, on what it heard in the last one. An election always goes to the first member that is up,
 * which is the most uneven outcome.
 */
final class ModelMachines {
  /** Of a quick machine, at the peak: following, and each leader. */
  private static final double FOLLOWING = 0.25;

  private static final double LEADING = 0.004;

  final List<Machine> machines = new ArrayList<>();
  Load load = Load.BUSY;
  int moves;

  private final List<List<String>> groups = new ArrayList<>();
  private final List<String> leaders = new ArrayList<>();
  private final List<Machine> turns;

  /** Each group has a machine of each of three zones. With one a zone, all have the same three. */
  ModelMachines(int perZone, int groupCount, long seed) {
    var random = new Random(seed);
    IntStream.range(0, 3 * perZone).forEach(it -> machines.add(new Machine("" + it)));
    for (int group = 0; group < groupCount; group++) {
      var members = new ArrayList<String>();
      for (int place = 0; place < 3; place++) {
        int within = place == 0 ? group / 3 % perZone : random.nextInt(perZone);
        members.add("" + ((group + place) % 3 * perZone + within));
      }
      groups.add(members);
      leaders.add(members.getFirst());
    }
    turns = new ArrayList<>(machines);
    Collections.shuffle(turns, random);
  }

  /** Returns the moves that no election made. */
  int run(int seconds) {
    int before = moves;
    for (int second = 0; second < seconds; second++) {
      turns.stream().filter(it -> it.isUp).forEach(Machine::keepUp);
    }
    return moves - before;
  }

  Machine machine(int number) {
    return machines.get(number);
  }

  List<Integer> counts() {
    return machines.stream().map(Machine::leads).toList();
  }

  long misplaced() {
    return IntStream.range(0, groups.size())
        .filter(group -> !leaders.get(group).equals(groups.get(group).getFirst()))
        .count();
  }

  private Machine named(String name) {
    return machines.get(Integer.parseInt(name));
  }

  final class Machine {
    /** What its host withholds of the time that it wants. */
    DoubleSupplier steal = () -> 0;

    /** The share of the time for which it is paused, by its leaders. */
    IntToDoubleFunction paused = _ -> 0;

    DoubleSupplier writeMillis = () -> 1;
    boolean isCold;
    boolean isCatchingUp;

    private final String name;
    private final long[] ticks = new long[3];
    private boolean isUp = true;
    private PauseMeter pauses = new PauseMeter(false);
    private StealMeter host = new StealMeter();
    private LeaderShares shares;
    private Paces paces;

    Machine(String name) {
      this.name = name;
      shares = new LeaderShares(name);
      paces = newPaces();
    }

    private Paces newPaces() {
      var made = new Paces(pauses, host, 1, shares::standing);
      made.coldUntil(() -> !isCold);
      return made;
    }

    int leads() {
      return Collections.frequency(leaders, name);
    }

    Paces paces() {
      return paces;
    }

    void kill() {
      isUp = false;
      for (int group : led()) {
        leaders.set(
            group,
            groups.get(group).stream().filter(it -> named(it).isUp).findFirst().orElseThrow());
      }
    }

    void start() {
      isUp = true;
      pauses = new PauseMeter(false);
      host = new StealMeter();
      shares = new LeaderShares(name);
      paces = newPaces();
    }

    private List<Integer> led() {
      return IntStream.range(0, groups.size())
          .filter(group -> leaders.get(group).equals(name))
          .boxed()
          .toList();
    }

    private void keepUp() {
      spendASecond();
      Set<String> fellows = new HashSet<>();
      groups.stream().filter(it -> it.contains(name)).forEach(fellows::addAll);
      fellows.remove(name);
      paces.keepUp(OptionalLong.of((long) (writeMillis.getAsDouble() * 1e6)), false, fellows);
      List<Led> led =
          led().stream()
              .map(it -> new Led(it, groups.get(it).getFirst(), groups.get(it), load))
              .toList();
      int due = (int) groups.stream().filter(it -> it.getFirst().equals(name)).count();
      Map<Integer, String> planned = shares.plan(led, due, paces.capacity(), paces.fellows());
      planned.forEach(
          (group, node) -> {
            if (named(node).isFit()) {
              move(group, node);
            } else {
              shares.stays(group);
            }
          });
      if (paces.problem() != null) {
        for (int group : led()) {
          List<String> members = groups.get(group);
          shares
              .give(
                  group,
                  members.getFirst(),
                  members.stream().filter(it -> named(it).isFit()).toList())
              .ifPresent(node -> move(group, node));
        }
      }
      fellows.stream()
          .filter(it -> named(it).isUp)
          .forEach(it -> paces.heard(it, named(it).paces.own()));
    }

    private boolean isFit() {
      return isUp && !isCatchingUp && paces.problem() == null;
    }

    private void move(int group, String node) {
      leaders.set(group, node);
      moves++;
    }

    private void spendASecond() {
      double stolen = steal.getAsDouble();
      double work = load == Load.IDLE ? 0.03 : FOLLOWING + LEADING * leads();
      double wanted =
          load == Load.PRESSED || load == Load.SWITCHING ? 1 : Math.min(1, work / (1 - stolen));
      ticks[0] += Math.round(1000 * wanted * (1 - stolen));
      ticks[1] += Math.round(1000 * (1 - wanted));
      ticks[2] += Math.round(1000 * wanted * stolen);
      host.measure("cpu  %d 0 0 %d 0 0 0 %d 0 0".formatted(ticks[0], ticks[1], ticks[2]));

      long pauseMillis = Math.round(100 * paused.applyAsDouble(leads()));
      for (int tenth = 0; tenth < 10; tenth++) {
        pauses.wokeAfter(Duration.ofMillis(10 + pauseMillis).toNanos());
        for (long ran = 10 + pauseMillis; ran < 100; ran += 10) {
          pauses.wokeAfter(Duration.ofMillis(10).toNanos());
        }
      }
    }
  }
}
