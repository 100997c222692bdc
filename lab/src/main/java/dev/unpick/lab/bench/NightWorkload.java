package dev.unpick.lab.bench;

import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.BadNight;
import dev.unpick.lab.tidewell.Everyday;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.api.Tally;
import dev.unpick.model.view.RepairSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The bad night, among as much ordinary history as is asked for. */
public final class NightWorkload implements Workload {
  private static final Duration SET_UP = Duration.ofMinutes(6);

  private final Firm firm;
  private final BadNight night;
  private final List<Phase> history = new ArrayList<>();
  private final Span nightSpan;

  /**
   * Lays a night out in time.
   *
   * @param ordinaryActions in the evening and the night, beside the damage
   */
  public NightWorkload(Firm firm, BadNight night, long ordinaryActions, long dawnMicros) {
    this.firm = firm;
    this.night = night;
    this.nightSpan = Span.ending(dawnMicros, BadNight.LENGTH);
    Span evening = Span.ending(nightSpan.fromMicros(), BadNight.EVENING);
    Span setUp = Span.ending(evening.fromMicros(), SET_UP);
    Schedule ordinary =
        new Everyday(firm, "trade-order")
            .history(ordinaryActions, new Span(evening.fromMicros(), dawnMicros), BadNight.GAP);
    Schedule goodWork = Schedule.all(ordinary, night.evening(evening));
    history.add(new Phase("Opening the firm", night.setUp(setUp), setUp, SET_UP));
    history.add(new Phase("The evening", goodWork, evening, BadNight.GAP));
    history.add(
        new Phase(
            "The night", Schedule.all(ordinary, night.night(nightSpan)), nightSpan, BadNight.GAP));
  }

  /** Adds ordinary history from dawn until a later time. */
  NightWorkload followedBy(long ordinaryActions, long untilMicros) {
    var after = new Span(nightSpan.toMicros(), untilMicros);
    Duration gap = Duration.ofHours(6);
    Schedule ordinary = new Everyday(firm, "later-order").history(ordinaryActions, after, gap);
    history.add(new Phase("The days after", ordinary, after, gap));
    return this;
  }

  @Override
  public Firm firm() {
    return firm;
  }

  @Override
  public List<Phase> history() {
    return List.copyOf(history);
  }

  @Override
  public long sinceMicros() {
    return nightSpan.fromMicros();
  }

  @Override
  public Schedule onDamage(double rate, long startMicros) {
    return night.morning(rate, startMicros);
  }

  /** All but the lines are counted by the repair, so they include what the morning added. */
  @Override
  public void describe(RepairSummary repair, Figures figures) {
    figures
        .put("damaged_lines", night.mispricedLines())
        .put("damaged_tariff_readers", actions(repair, "quote", "weigh", "collect", "transfer"))
        .put("damaged_emails", compensations(repair, "mail"))
        .put("damaged_bookings", compensations(repair, "booking"))
        .put("damaged_postings", compensations(repair, "posting"))
        .put("damaged_services", repair.services().size());
  }

  private static long actions(RepairSummary repair, String... handlers) {
    return repair.services().stream()
        .flatMap(service -> Stream.of(handlers).map(service.handlers()::get))
        .filter(Objects::nonNull)
        .mapToLong(Tally.Actions::total)
        .sum();
  }

  private static long compensations(RepairSummary repair, String kind) {
    return repair.services().stream()
        .map(service -> service.outside().get(kind))
        .filter(Objects::nonNull)
        .mapToLong(Tally.Outside::compensated)
        .sum();
  }
}
