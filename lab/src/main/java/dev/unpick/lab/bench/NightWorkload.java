package dev.unpick.lab.bench;

import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.BadNight;
import dev.unpick.lab.tidewell.Everyday;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** The bad night, among as much ordinary history as is asked for. */
public final class NightWorkload implements Workload {
  static final String SECOND_AGENT = "quantity-agent";

  private static final int CHANGED_ORDERS = 20;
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
    this(firm, night, night::setUp, ordinaryActions, dawnMicros);
  }

  /** For a firm that has more rows than the night knows of. The function creates them all. */
  NightWorkload(
      Firm firm,
      BadNight night,
      Function<Span, Schedule> opening,
      long ordinaryActions,
      long dawnMicros) {
    this.firm = firm;
    this.night = night;
    this.nightSpan = Span.ending(dawnMicros, BadNight.LENGTH);
    Span evening = Span.ending(nightSpan.fromMicros(), BadNight.EVENING);
    Span setUp = Span.ending(evening.fromMicros(), SET_UP);
    Schedule ordinary =
        new Everyday(firm, "trade-order")
            .history(ordinaryActions, new Span(evening.fromMicros(), dawnMicros), BadNight.GAP);
    Schedule goodWork = Schedule.all(ordinary, night.evening(evening));
    history.add(new Phase("Opening the firm", opening.apply(setUp), setUp, SET_UP));
    history.add(new Phase("The evening", goodWork, evening, BadNight.GAP));
    history.add(
        new Phase(
            "The night", Schedule.all(ordinary, night.night(nightSpan)), nightSpan, BadNight.GAP));
  }

  /**
   * Adds ordinary history from dawn until a later time, also on the damaged rows. In its first days
   * {@link #SECOND_AGENT} changes a few orders.
   */
  NightWorkload followedBy(long ordinaryActions, long untilMicros) {
    var after = new Span(nightSpan.toMicros(), untilMicros);
    Duration gap = Duration.ofHours(6);
    long touches = night.touchesAmong(ordinaryActions);
    Span firstDays = Span.starting(after.fromMicros(), Duration.ofDays(3));
    Schedule all =
        Schedule.all(
            new Everyday(firm, "later-order").history(ordinaryActions - touches, after, gap),
            night.touches(touches, after),
            new Everyday(firm, "changed-order")
                .ordersChangedBy(SECOND_AGENT, CHANGED_ORDERS, firstDays, gap));
    history.add(new Phase("The days after", all, after, gap));
    return this;
  }

  NightWorkload withUuidKeys() {
    history.replaceAll(Phase::withUuidKeys);
    return this;
  }

  /** Adds work to the night. */
  NightWorkload alongWith(Function<Span, Schedule> work) {
    history.add(history.removeLast().with(work.apply(nightSpan)));
    return this;
  }

  BadNight night() {
    return night;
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
  public void describe(List<RepairView> repairs, Catalog catalog, Figures figures) {
    List<RepairView.Share> shares =
        repairs.stream().flatMap(repair -> repair.partitions().stream()).toList();
    long services =
        shares.stream()
            .filter(share -> share.tally().actionCount() > 0)
            .map(share -> catalog.ofPartition(share.partition()).name())
            .distinct()
            .count();
    figures
        .put("damaged_lines", night.mispricedLines())
        .put("damaged_tariff_readers", actions(shares, "quote", "weigh", "collect", "transfer"))
        .put("damaged_emails", compensations(shares, "mail"))
        .put("damaged_bookings", compensations(shares, "booking"))
        .put("damaged_postings", compensations(shares, "posting"))
        .put("damaged_services", services);
  }

  private static long actions(List<RepairView.Share> shares, String... handlers) {
    return shares.stream()
        .flatMap(share -> Stream.of(handlers).map(share.tally().actions()::get))
        .filter(Objects::nonNull)
        .mapToLong(Tally.Actions::total)
        .sum();
  }

  private static long compensations(List<RepairView.Share> shares, String kind) {
    return shares.stream()
        .map(share -> share.tally().outside().get(kind))
        .filter(Objects::nonNull)
        .mapToLong(Tally.Outside::compensated)
        .sum();
  }
}
