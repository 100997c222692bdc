package dev.unpick.lab.apps.clinic;

import dev.unpick.lab.apps.AppRows;
import dev.unpick.sdk.RowView;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The clinic's rules, judged by the rota as the managers set it. */
final class Audit {
  static final Map<String, Long> TARIFFS = Map.of("weekday", 200L, "weekend", 300L);

  private final AppRows rows;
  private final Map<String, Long> rota;
  private final Consumer<String> broken;
  private final Map<String, Long> minutesByDay = new HashMap<>();
  private final Map<String, Long> feesByHousehold = new HashMap<>();

  Audit(AppRows rows, Map<String, Long> rota, Consumer<String> broken) {
    this.rows = rows;
    this.rota = rota;
    this.broken = broken;
  }

  void run() {
    rota.forEach(
        (department, capacity) -> {
          rows.under(Clinic.APPOINTMENT, department)
              .values()
              .forEach(it -> checkVisit(department, it));
          rows.under(Clinic.DAY, department)
              .values()
              .forEach(it -> checkDay(department, capacity, it));
        });
    rows.all(Clinic.ACCOUNT).keySet().forEach(it -> feesByHousehold.putIfAbsent(it, 0L));
    feesByHousehold.forEach(
        (household, fees) -> {
          long owed = rows.row(Clinic.ACCOUNT, household).find(Clinic.OWED).orElse(0L);
          if (owed != fees) {
            broken.accept(household + " owes " + owed + " for visits worth " + fees);
          }
        });
  }

  private void checkVisit(String department, RowView appointment) {
    String patient = appointment.get(Clinic.FOR_PATIENT);
    String status = appointment.get(Clinic.STATUS);
    long day = appointment.get(Clinic.ON_DAY);
    RowView chart =
        rows.row(Clinic.VISIT, patient + appointment.key().substring(department.length()));
    if (!chart.find(Clinic.VISIT_STATUS).equals(Optional.of(status))
        || chart.get(Clinic.VISIT_DAY) != day) {
      broken.accept(chart.key() + " differs from the diary");
    }
    boolean listed =
        appointment
            .find(Clinic.PLACE)
            .filter(rows.all(Clinic.WAITING_LIST)::containsKey)
            .isPresent();
    if (listed != status.equals(Clinic.WAITING)) {
      broken.accept(appointment.key() + " is " + status + ", but the waiting list disagrees");
    }
    if (status.equals(Clinic.BOOKED)) {
      long minutes = appointment.get(Clinic.MINUTES);
      minutesByDay.merge(Clinic.dayKey(department, day), minutes, Long::sum);
      feesByHousehold.merge(
          rows.row(Clinic.PATIENT, patient).get(Clinic.HOUSEHOLD),
          minutes * TARIFFS.getOrDefault(Clinic.tariffOn(day), 0L),
          Long::sum);
    }
  }

  private void checkDay(String department, long capacity, RowView day) {
    long taken = day.get(Clinic.TAKEN);
    if (taken > capacity || taken != minutesByDay.getOrDefault(day.key(), 0L)) {
      broken.accept(day.key() + " is overbooked or miscounted, at " + taken + " minutes");
    }
    var first = rows.under(Clinic.WAITING_LIST, day.key()).firstEntry();
    if (first != null) {
      String visit = department + "/" + first.getValue().get(Clinic.WAITER);
      if (taken + rows.row(Clinic.APPOINTMENT, visit).get(Clinic.MINUTES) <= capacity) {
        broken.accept(visit + " waits although " + day.key() + " has room");
      }
    }
  }
}
