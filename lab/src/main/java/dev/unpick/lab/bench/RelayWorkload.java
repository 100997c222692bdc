package dev.unpick.lab.bench;

import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Series;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;

/** An hour of damage to one gauge of the {@link Relays}, beside Tidewell's ordinary traffic. */
final class RelayWorkload implements Workload {
  static final Relays.Relay FIRST = Relays.RING.getFirst();
  static final String GAUGE = "hot";

  private final Firm firm;
  private final long seed;
  private final Phase setUp;
  private final Phase quiet;
  private final Span hour;
  private final List<Schedule> damage = new ArrayList<>();
  private LongFunction<Schedule> live = _ -> Schedule.EMPTY;

  RelayWorkload(BenchOptions options) {
    this.firm = options.firm();
    this.seed = options.seed;
    List<Phase> phases =
        new QuietWorkload(firm, Objects.requireNonNullElse(options.history, 0L)).history();
    this.setUp = phases.getFirst();
    this.quiet = phases.getLast();
    this.hour = quiet.span();
  }

  static Layout layout(BenchOptions options) {
    return options.layout().with(new Layout.Jar(new Relays(), Map.of()), 1);
  }

  /** A request that mixes a number into the first relay's gauge, and hops on that many times. */
  static Task hop(SplittableRandom random, int hops) {
    var hop = new Relays.Hop(GAUGE, random.nextInt(1000), hops);
    return Task.invoke(Firm.agent(random), FIRST.hop, hop);
  }

  /** The pricing agent's one bad write, before everything else. */
  RelayWorkload spoiled() {
    damage.add(
        Series.of(seed, 1, hour)
            .each((_, _) -> Task.set(Firm.PRICING_AGENT, FIRST.value, GAUGE, 666L)));
    return this;
  }

  /** Spreads tasks evenly over the hour. */
  RelayWorkload with(long count, BiFunction<Long, SplittableRandom, Task> task) {
    var rest = new Span(Span.starting(hour.fromMicros(), quiet.gap()).toMicros(), hour.toMicros());
    damage.add(Series.of(Hashes.of(seed, damage.size()), count, rest).each(task));
    return this;
  }

  /** Keeps tasks coming while the cluster runs. */
  RelayWorkload thenLive(double perSecond, Function<SplittableRandom, Task> task) {
    live = start -> Series.atRate(~seed, perSecond, start).each((_, random) -> task.apply(random));
    return this;
  }

  @Override
  public Firm firm() {
    return firm;
  }

  @Override
  public List<Phase> history() {
    Schedule gauges =
        Series.of(seed, Relays.RING.size(), setUp.span())
            .each(
                (index, random) -> {
                  Relays.Relay relay = Relays.RING.get(index.intValue());
                  return Task.insert(
                      Firm.agent(random), relay.gauges, GAUGE, Map.of(relay.value.name(), 1));
                });
    return List.of(setUp.with(gauges), quiet.with(Schedule.all(damage.toArray(Schedule[]::new))));
  }

  @Override
  public long sinceMicros() {
    return hour.fromMicros();
  }

  @Override
  public Schedule onDamage(double rate, long startMicros) {
    return live.apply(startMicros);
  }
}
