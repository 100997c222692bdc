package dev.unpick.lab.bench;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.unpick.lab.load.Latencies;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Rates to hold one after another, at fixed times. Several machines can each send a share of them,
 * and need nothing from each other but clocks that agree.
 */
record Timetable(
    int regions, Firm.Size size, long seed, int senders, long startMicros, List<Integer> rates) {
  static final String FILE = "timetable.json";

  private static final Duration STEP = Duration.ofSeconds(5);

  /** A step, and a pause for its last answers. */
  private static final Duration PERIOD = Duration.ofSeconds(6);

  /** A sender that is this far behind has found the limit, and stops. */
  private static final Duration HOPELESS = Duration.ofSeconds(8);

  /**
   * One rate, as one sender or all of them saw it.
   *
   * @param writes acknowledged a second, while the step lasted
   */
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Step(int rate, long writes, double p50Ms, double p99Ms, long refused) {
    /** The worse of two percentiles is never below that of all the requests together. */
    Step beside(Step other) {
      return new Step(
          rate + other.rate,
          writes + other.writes,
          Math.max(p50Ms, other.p50Ms),
          Math.max(p99Ms, other.p99Ms),
          refused + other.refused);
    }

    String describe() {
      return "%s writes a second: %s acknowledged, p50 %s ms, p99 %s ms, %d refused"
          .formatted(Words.number(rate), Words.number(writes), p50Ms, p99Ms, refused);
    }
  }

  /** The same rows for every sender, and requests of its own. */
  Firm firm(int sender) {
    return new Firm(regions, size, seed + sender);
  }

  /** Sends one sender's share. */
  List<Step> play(Traffic traffic, Terminal terminal) {
    var steps = new ArrayList<Step>();
    long from = startMicros;
    for (int rate : rates) {
      if (Span.nowMicros() > Span.starting(from, HOPELESS).toMicros()) {
        break;
      }
      steps.add(hold(Math.ceilDiv(rate, senders), Span.starting(from, STEP), traffic));
      terminal.progress(steps.getLast().describe());
      from = Span.starting(from, PERIOD).toMicros();
    }
    return steps;
  }

  private static Step hold(int rate, Span span, Traffic traffic) {
    LoadGenerator sent = traffic.plainWrites(rate, span);
    Latencies latencies = sent.latencies();
    return new Step(
        rate,
        latencies.writesPerSecond(span),
        latencies.percentileMillis(span, 50),
        latencies.percentileMillis(span, 99),
        sent.refusals().values().stream().mapToLong(Long::longValue).sum());
  }
}
