package dev.unpick.lab.bench;

import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.BadNight;
import dev.unpick.lab.tidewell.Everyday;
import dev.unpick.lab.tidewell.Firm;
import java.time.Duration;
import java.util.List;

/** The firm and an hour of ordinary history, with no damage. */
public final class QuietWorkload implements Workload {
  private static final Duration GAP = Duration.ofSeconds(3);

  private final Firm firm;
  private final long ordinaryActions;
  private final Span hour;

  public QuietWorkload(Firm firm, long ordinaryActions) {
    this(firm, ordinaryActions, Span.nowMicros());
  }

  QuietWorkload(Firm firm, long ordinaryActions, long endMicros) {
    this.hour = Span.ending(endMicros, Duration.ofHours(1));
    this.firm = firm;
    this.ordinaryActions = ordinaryActions;
  }

  @Override
  public Firm firm() {
    return firm;
  }

  @Override
  public List<Phase> history() {
    Span setUp = Span.ending(hour.fromMicros(), BadNight.GAP);
    Schedule ordinary = new Everyday(firm, "trade-order").history(ordinaryActions, hour, GAP);
    return List.of(
        new Phase("Opening the firm", firm.setUp(setUp), setUp, BadNight.GAP),
        new Phase("The last hour", ordinary, hour, GAP));
  }

  @Override
  public long sinceMicros() {
    return hour.fromMicros();
  }

  @Override
  public Schedule onDamage(double rate, long startMicros) {
    return Schedule.EMPTY;
  }
}
