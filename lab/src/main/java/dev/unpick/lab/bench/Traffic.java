package dev.unpick.lab.bench;

import dev.unpick.lab.load.Acknowledgements;
import dev.unpick.lab.load.ClientGateway;
import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.Everyday;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.api.Problem;
import dev.unpick.terminal.Words;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The live traffic of a run, with what is needed to judge its latency and its acknowledgements. */
public final class Traffic implements AutoCloseable {
  private static final int WRITES_PER_THREAD = 30_000;
  private static final int MOST_THREADS = 8;
  private static final Duration WARM_UP_STEP = Duration.ofSeconds(3);

  /** The warm-up ends after this many steps whose p99 is not below this share of the best. */
  private static final int FLAT_STEPS = 3;

  private static final double IMPROVEMENT = 0.9;

  private final ClientGateway gateway;
  private final Firm firm;
  private final Acknowledgements acknowledgements;
  private final List<LoadGenerator> live = new ArrayList<>();
  private final String stream;
  private final List<Senders.Sent> others = new ArrayList<>();
  private BooleanSupplier drilling = () -> false;
  private int senders = 1;
  private int stretches;

  Traffic(Testbed bed, Firm firm, int peakRate) {
    this(
        bed.access(),
        firm,
        peakRate,
        Long.toString(Span.nowMicros() / 1000 % 46_656, Character.MAX_RADIX),
        "live");
    drilling = () -> NodeMetrics.anyDrills(bed);
  }

  /** The name sets its idempotency keys apart from other senders', and the stream its orders. */
  private Traffic(Access access, Firm firm, int peakRate, String name, String stream) {
    Firm.principals().parallelStream().forEach(access::token);
    this.gateway = access.gateway(threads(peakRate));
    this.firm = firm;
    this.acknowledgements = new Acknowledgements(name);
    this.stream = stream;
  }

  /** Of a machine that sends beside the run. */
  static Traffic ofSender(int number, Access access, Firm firm, int peakRate) {
    return new Traffic(access, firm, peakRate, "sender-" + number, "sender" + number + "-");
  }

  /** From now on this machine sends one such share of the ordinary traffic. */
  void shareAmong(int count) {
    senders = count;
  }

  /**
   * Brings a cluster that has just started up to a rate, in steps that each leave no backlog. It
   * then holds that rate for as long as latency keeps falling or a node drills, up to a limit.
   */
  void warmUp(int rate, Duration limit, Consumer<String> progress) {
    for (int divisor = 8; divisor > 1; divisor /= 2) {
      warmUpStep(Math.ceilDiv(rate, divisor), progress);
    }
    long deadline = Span.starting(Span.nowMicros(), limit).toMicros();
    double best = Double.POSITIVE_INFINITY;
    for (int flat = 0;
        Span.nowMicros() < deadline && (flat < FLAT_STEPS || drilling.getAsBoolean()); ) {
      double p99 = warmUpStep(rate, progress);
      flat = p99 < IMPROVEMENT * best ? 0 : flat + 1;
      best = Math.min(best, p99);
    }
  }

  private double warmUpStep(int rate, Consumer<String> progress) {
    Span span = Span.starting(Span.nowMicros(), WARM_UP_STEP);
    Schedule schedule = ordinary(rate, span.fromMicros());
    double p99 =
        live(gateway).play(schedule, span, threads(rate)).latencies().percentileMillis(span, 99);
    progress.accept("Warming up: %s writes a second, p99 %s ms".formatted(Words.number(rate), p99));
    return p99;
  }

  /** Starts ordinary traffic, and what the workload aims at its damage. */
  LoadGenerator start(Workload workload, int rate) {
    long now = Span.nowMicros();
    Schedule schedule =
        Schedule.all(
            ordinary(rate, now),
            workload.awayFromDamage(rate, now),
            workload.onDamage(rate, now).onDamage());
    return live(gateway).start(schedule, now, threads(rate));
  }

  LoadGenerator startOrdinary(int rate) {
    return startWatched(rate, UnaryOperator.identity());
  }

  /** Starts ordinary traffic, through something that watches it. */
  LoadGenerator startWatched(int rate, UnaryOperator<Gateway> watcher) {
    long now = Span.nowMicros();
    return live(watcher.apply(gateway)).start(ordinary(rate, now), now, threads(rate));
  }

  /**
   * Sends plain single-partition writes at a rate for a span, and waits for their answers. They
   * probe for overload, so none counts as {@link #unserved}.
   */
  LoadGenerator plainWrites(int rate, Span span) {
    return new LoadGenerator(gateway, acknowledgements)
        .play(everyday().plainWrites(rate, span.fromMicros()), span, threads(rate));
  }

  Acknowledgements acknowledgements() {
    return acknowledgements;
  }

  long unserved() {
    return live.stream().mapToLong(LoadGenerator::unserved).sum()
        + others.stream().mapToLong(Senders.Sent::unserved).sum();
  }

  /** What a sender tells the run, given its generator at the full rate. */
  Senders.Sent sent(LoadGenerator steady) {
    return new Senders.Sent(
        steady.latencies().tenths(),
        steady.refusals(),
        unserved(),
        gateway.longestRefusalsMillis(),
        gateway.refusedAwayFromDamage());
  }

  void include(Senders.Sent sent, Acknowledgements theirs) {
    others.add(sent);
    acknowledgements.include(theirs);
  }

  /** The tasks that ended without being saved, here and at the other senders. */
  Map<Problem, Long> refusals(LoadGenerator steady) {
    Map<Problem, Long> all = steady.refusals();
    for (Senders.Sent sent : others) {
      sent.refusals().forEach((problem, count) -> all.merge(problem, count, Long::sum));
    }
    return all;
  }

  void reportRefusals(Figures figures) {
    Map<String, Long> longest = gateway.longestRefusalsMillis();
    long away = gateway.refusedAwayFromDamage();
    for (Senders.Sent sent : others) {
      sent.longestRefusalsMillis().forEach((kind, most) -> longest.merge(kind, most, Math::max));
      away += sent.refusedAwayFromDamage();
    }
    figures
        .put("longest_refusal_ms", longest.values().stream().reduce(0L, Math::max))
        .put("longest_refusals_ms", longest)
        .put("refused_away_from_damage", away);
  }

  @Override
  public void close() {
    gateway.close();
  }

  private LoadGenerator live(Gateway through) {
    live.add(new LoadGenerator(through, acknowledgements));
    return live.getLast();
  }

  private Schedule ordinary(int rate, long fromMicros) {
    return everyday().live((double) rate / senders, fromMicros);
  }

  private Everyday everyday() {
    return new Everyday(firm, stream + ++stretches);
  }

  private static int threads(int rate) {
    int most = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MOST_THREADS);
    return Math.min(most, 1 + Math.ceilDiv(rate, WRITES_PER_THREAD));
  }
}
