package dev.unpick.lab.apps.clinic;

import dev.unpick.lab.apps.AppRows;
import dev.unpick.lab.apps.AppScript;
import dev.unpick.lab.apps.BenchApp;
import dev.unpick.lab.load.Skew;
import dev.unpick.lab.load.Task;
import dev.unpick.sdk.ServiceProvider;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * A rota agent halves the hours of every department at one of two hospitals. Its diaries fill up,
 * so visits slip to later days, at other fees, or onto waiting lists.
 */
public final class App implements BenchApp {
  private static final int DAYS = 28;
  private static final int MEAN_MINUTES = 38;

  private final Map<String, Long> rota = new HashMap<>();

  @Override
  public ServiceProvider services() {
    return new Clinic();
  }

  @Override
  public void write(AppScript script) {
    var city =
        new Hospital("city", script.scaled(400), script.scaled(50_000), script.scaled(150_000));
    var coast =
        new Hospital("coast", script.scaled(400), script.scaled(10_000), script.scaled(150_000));
    int early = city.visits / 5;
    int late = city.visits - early;

    for (String tariff : List.of("weekday", "weekend")) {
      Map<String, Object> fields = Map.of("per_minute", Audit.TARIFFS.get(tariff));
      script.step(1, (_, _) -> Task.insert("bursar", Clinic.TARIFF, tariff, fields));
    }
    for (Hospital hospital : List.of(city, coast)) {
      for (int n = 0; n < hospital.departments; n++) {
        rota.put(hospital.department(n), hospital.dailyMinutes(n));
      }
      script.step(hospital.departments, (n, _) -> hospital.open(n));
      script.step(hospital.patients, (n, _) -> hospital.register(n));
    }
    script.step(early, city::book);

    script.agentGoesWrong();
    script.step(
        city.departments,
        (n, _) ->
            Task.set(
                AppScript.AGENT,
                Clinic.DAILY_MINUTES,
                city.department(n),
                city.dailyMinutes(n) / 2));
    int rounds = 8;
    for (int round = 0; round < rounds; round++) {
      int made = early + round * (late / rounds);
      script.step(late / rounds, (n, random) -> city.book(made + n, random));
      script.step(late / rounds / 10, (_, random) -> city.cancel(random.nextInt(made), random));
    }

    script.liveOnDamage(0.01, (n, random) -> city.book(city.visits + n, random));
    script.liveOnDamage(0.002, (_, random) -> city.cancel(random.nextInt(city.visits), random));
    script.liveElsewhere(0.05, coast::book);
  }

  @Override
  public void check(AppRows rows, Consumer<String> broken) {
    new Audit(rows, rota, broken).run();
  }

  /** A hospital that is staffed for this many visits. */
  private record Hospital(String name, int departments, int patients, int visits) {
    String department(long number) {
      return name + "-d" + number;
    }

    String patient(long number) {
      return name + "-p" + number;
    }

    /** A tenth more than the department's skewed share of the demand. */
    long dailyMinutes(long number) {
      double share =
          Math.cbrt((number + 1.0) / departments) - Math.cbrt((double) number / departments);
      return Math.max(120, Math.round(1.1 * share * visits * MEAN_MINUTES / DAYS));
    }

    Task open(long number) {
      Map<String, Object> fields = Map.of("daily_minutes", dailyMinutes(number));
      return Task.insert("manager", Clinic.DEPARTMENT, department(number), fields);
    }

    /** One patient in twenty has asked for mail. */
    Task register(long number) {
      var fields = new HashMap<String, Object>();
      fields.put("household", name + "-h" + number / 3);
      if (number % 20 == 19) {
        fields.put("email", patient(number) + "@example.com");
      }
      return Task.insert("reception", Clinic.PATIENT, patient(number), fields);
    }

    Task book(long visit, SplittableRandom random) {
      var book =
          new Clinic.Book(
              departmentOf(visit),
              "v" + visit,
              patient(Skew.pick(random, patients)),
              random.nextInt(DAYS),
              15L * random.nextInt(1, 5));
      return Task.invoke(AppScript.user(random), Clinic.BOOK, book);
    }

    Task cancel(long visit, SplittableRandom random) {
      var cancel = new Clinic.Cancel(departmentOf(visit), "v" + visit);
      return Task.invoke(AppScript.user(random), Clinic.CANCEL, cancel);
    }

    /** It follows from the visit's number, so that a cancellation finds the booking. */
    private String departmentOf(long visit) {
      return department(Skew.pick(new SplittableRandom(visit), departments));
    }
  }
}
