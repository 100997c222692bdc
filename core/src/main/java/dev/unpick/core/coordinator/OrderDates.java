package dev.unpick.core.coordinator;

import dev.unpick.core.control.Report;
import dev.unpick.core.state.Timestamps;
import dev.unpick.model.history.Ruling;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Checks the dates of revocations that some partitions did not answer. What those have dated later
 * is a slip only if their clocks were no faster than was known, which shows when they are back. No
 * repair publishes before that. If one is faster, the date is dropped, and a person is asked.
 */
final class OrderDates {
  /** Less than an order waits for answers before it is dated. */
  private static final long TOLERANCE_MICROS = 50_000;

  private final Docket docket;
  private final Reports reports;

  /** By open repair, those of its revocations that rest on a date. */
  private final Map<Long, List<Ruling.Revoke>> dated = new HashMap<>();

  OrderDates(Docket docket, Reports reports) {
    this.docket = docket;
    this.reports = reports;
  }

  /** Call it before any frontier is issued on the latest reports. */
  void check(long now) {
    List<Repair> open = docket.open();
    dated.keySet().retainAll(open.stream().map(repair -> repair.id).toList());
    for (Repair repair : open) {
      if (!repair.phase().mayHavePublished()
          && dated.computeIfAbsent(repair.id, _ -> datedIn(repair)).stream()
              .anyMatch(order -> isOutrun(order, now))) {
        dropDates(repair);
      }
    }
  }

  /** One for each date. */
  private static List<Ruling.Revoke> datedIn(Repair repair) {
    var byDate = new HashMap<Long, Ruling.Revoke>();
    repair.rulingsOf(Ruling.Revoke.class).stream()
        .filter(order -> order.orderedMicros() != null && order.unsureMicros() != null)
        .forEach(order -> byDate.put(order.orderedMicros(), order));
    return List.copyOf(byDate.values());
  }

  private boolean isOutrun(Ruling.Revoke order, long now) {
    long givenAt = Objects.requireNonNull(order.unsureMicros()) + Timestamps.MAX_SKEW_MICROS;
    long knownLead = Objects.requireNonNull(order.orderedMicros()) - givenAt;
    for (int partition : reports.partitions()) {
      Report report = reports.of(partition);
      if (report != null
          && (order.cuts() == null || !order.cuts().containsKey(partition))
          && report.micros() - now > knownLead + TOLERANCE_MICROS) {
        return true;
      }
    }
    return false;
  }

  private void dropDates(Repair repair) {
    repair.rulings.replaceAll(each -> each instanceof Ruling.Revoke it ? undated(it) : each);
    dated.remove(repair.id);
    repair.misdated = true;
    docket.redraft(repair);
    for (long id : repair.blockedSince.values()) {
      Repair first = docket.findOrThrow(id);
      first.misdated = true;
      docket.save(first);
    }
  }

  /** The same, but that it asks about all that a silent partition had not reported. */
  static Ruling.Revoke undated(Ruling.Revoke order) {
    return new Ruling.Revoke(
        order.principal(),
        order.sinceMicros(),
        order.untilMicros(),
        order.unsureMicros() == null ? order.orderedMicros() : null,
        order.cuts(),
        order.priorClocks(),
        order.unsureMicros(),
        order.only(),
        order.lastClock());
  }
}
