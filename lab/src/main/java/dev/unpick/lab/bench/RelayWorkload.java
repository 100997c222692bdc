package dev.unpick.lab.bench;

import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Series;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Hashes;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;

/** An hour of damage to gauges of the {@link Relays}, beside Tidewell's ordinary traffic. */
final class RelayWorkload implements Workload {
  static final Relays.Relay FIRST = Relays.RING.getFirst();
  static final String GAUGE = "hot";

  private final Firm firm;
  private final long seed;
  private final Phase setUp;
  private final Phase quiet;
  private final Span hour;
  private final List<Schedule> damage = new ArrayList<>();
  private List<String> gauges = List.of(GAUGE);
  private long gate = Relays.OPEN;
  private LongFunction<Schedule> live = _ -> Schedule.EMPTY;

  RelayWorkload(BenchOptions options) {
    this.firm = options.firm();
    this.seed = options.seed;
    List<Phase> phases =
        new QuietWorkload(firm, Objects.requireNonNullElse(options.history, 0L), options.endMicros)
            .history();
    this.setUp = phases.getFirst();
    this.quiet = phases.getLast();
    this.hour = quiet.span();
  }

  static Layout layout(BenchOptions options) {
    return layout(options, 1);
  }

  static Layout layout(BenchOptions options, int partitionsEach) {
    return options.layout().with(new Layout.Jar(new Relays(), Map.of()), partitionsEach);
  }

  /** A request that mixes a number into the first relay's gauge, and hops on that many times. */
  static Task hop(SplittableRandom random, int hops) {
    return hop(FIRST.hop, GAUGE, random, hops);
  }

  /** The same, but it hops on only if the gate is open. */
  static Task launch(SplittableRandom random, int hops) {
    return hop(FIRST.launch, GAUGE, random, hops);
  }

  static Task hop(Endpoint<Relays.Hop> first, String gauge, SplittableRandom random, int hops) {
    return Task.invoke(
        Firm.agent(random), first, new Relays.Hop(gauge, random.nextInt(1000), hops));
  }

  /** Gives every relay these gauges, in place of the one. */
  RelayWorkload withGauges(List<String> keys) {
    gauges = keys;
    return this;
  }

  /** The pricing agent's one bad write, before everything else. */
  RelayWorkload spoiled() {
    return spoiled(FIRST.value, List.of(GAUGE), 666);
  }

  /** The pricing agent sets a field of some of the first relay's gauges, before everything else. */
  RelayWorkload spoiled(Field<Long> field, List<String> keys, long value) {
    damage.add(
        Series.of(seed, keys.size(), Span.starting(hour.fromMicros(), Duration.ofMillis(1)))
            .each(
                (index, _) ->
                    Task.set(Firm.PRICING_AGENT, field, keys.get(index.intValue()), value)));
    return this;
  }

  /** The gate is as it should be, until the pricing agent turns it the other way. */
  RelayWorkload withGateTurned(long right, long wrong) {
    gate = right;
    return spoiled(FIRST.gate, List.of(GAUGE), wrong);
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
    int relays = Relays.RING.size();
    Schedule rows =
        Series.of(seed, (long) relays * gauges.size(), setUp.span())
            .each(
                (index, random) -> {
                  Relays.Relay relay = Relays.RING.get(index.intValue() % relays);
                  return Task.insert(
                      Firm.agent(random),
                      relay.gauges,
                      gauges.get(index.intValue() / relays),
                      Map.of(relay.value.name(), 1, relay.gate.name(), gate));
                });
    return List.of(setUp.with(rows), quiet.with(Schedule.all(damage.toArray(Schedule[]::new))));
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
