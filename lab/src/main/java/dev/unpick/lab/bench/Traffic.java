package dev.unpick.lab.bench;

import dev.unpick.lab.load.Acknowledgements;
import dev.unpick.lab.load.ClientGateway;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.Everyday;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.terminal.Words;
import java.time.Duration;
import java.util.function.Consumer;

/** The live traffic of a run, with what is needed to judge its latency and its acknowledgements. */
public final class Traffic implements AutoCloseable {
  private static final int WRITES_PER_THREAD = 30_000;
  private static final Duration WARM_UP_STEP = Duration.ofSeconds(3);

  private final ClientGateway gateway;
  private final Firm firm;
  private final Acknowledgements acknowledgements =
      new Acknowledgements(Long.toString(Span.nowMicros() / 1000 % 46_656, Character.MAX_RADIX));
  private int stretches;

  Traffic(Testbed bed, Firm firm, int peakRate) {
    Firm.principals().parallelStream().forEach(bed::token);
    this.gateway = bed.gateway(threads(peakRate));
    this.firm = firm;
  }

  /** Brings a cluster that has just started up to a rate, so that no backlog is left over. */
  void warmUp(int rate, Consumer<String> progress) {
    for (int divisor : new int[] {16, 8, 4, 2, 1}) {
      progress.accept("Warming up at " + Words.number(rate / divisor) + " writes a second");
      Span span = Span.starting(Span.nowMicros(), WARM_UP_STEP);
      generator().play(everyday().live(rate / (double) divisor, span.fromMicros()), span, 1);
    }
  }

  /** Starts ordinary traffic, and what the workload aims at its damage. */
  LoadGenerator start(Workload workload, int rate) {
    long now = Span.nowMicros();
    Schedule schedule =
        Schedule.all(everyday().live(rate, now), workload.onDamage(rate, now).onDamage());
    return generator().start(schedule, now, threads(rate));
  }

  /** Sends plain single-partition writes at a rate for a span, and waits for their answers. */
  LoadGenerator plainWrites(int rate, Span span) {
    return generator().play(everyday().plainWrites(rate, span.fromMicros()), span, threads(rate));
  }

  Acknowledgements acknowledgements() {
    return acknowledgements;
  }

  void reportRefusals(Figures figures) {
    figures
        .put("longest_refusal_ms", gateway.longestRefusalMillis())
        .put("refused_away_from_damage", gateway.refusedAwayFromDamage());
  }

  @Override
  public void close() {
    gateway.close();
  }

  private LoadGenerator generator() {
    return new LoadGenerator(gateway, acknowledgements);
  }

  private Everyday everyday() {
    return new Everyday(firm, "live" + ++stretches);
  }

  private static int threads(int rate) {
    int most = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
    return Math.min(most, 1 + Math.ceilDiv(rate, WRITES_PER_THREAD));
  }
}
