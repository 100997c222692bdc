package dev.unpick.lab.apps.insurer;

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
 * The enrolment agent reads a census file of the north that was cut short, and ends the cover of
 * the third of all families that it does not find there. Their claims are denied from then on.
 */
public final class App implements BenchApp {
  static final long VISITS = 12;
  private static final int PROCEDURES = 400;
  private static final int LEAVER_EVERY = 50;
  private static final int ROUNDS = 10;
  private static final List<String> TIERS = List.of("gold", "silver", "bronze");

  /** Families with their own employers and clinics. A few of each are far larger than the rest. */
  private record Region(String name, int families, int employers, int clinics) {
    String family(long number) {
      return name + "-family-" + number;
    }

    String employer(long number) {
      return name + "-firm-" + number;
    }

    String clinic(long number) {
      return name + "-clinic-" + number;
    }

    String employerOf(long family) {
      return employer(Skew.pick(new SplittableRandom(family), employers));
    }

    String cover(long family) {
      return employerOf(family) + "/" + family(family);
    }
  }

  /** Whether a family has really left its employer, as the personnel files have it. */
  static boolean hasLeft(String family) {
    return Long.parseLong(family.substring(family.lastIndexOf('-') + 1)) % LEAVER_EVERY
        == LEAVER_EVERY - 1;
  }

  @Override
  public ServiceProvider services() {
    return new Insurer();
  }

  @Override
  public void write(AppScript script) {
    var north =
        new Region(
            "north", 150 * script.scaled(200), 10 + script.scaled(300), 10 + script.scaled(600));
    var south =
        new Region(
            "south", 150 * script.scaled(100), 10 + script.scaled(100), 10 + script.scaled(200));
    script.step(
        TIERS.size(),
        (n, _) ->
            Task.insert(
                "actuary",
                Insurer.PLAN,
                TIERS.get((int) n),
                Map.of(
                    "deductible",
                    20_000 * (n + 1),
                    "coinsurance",
                    10 * (n + 1),
                    "ceiling",
                    200_000 * (n + 1))));
    script.step(
        PROCEDURES,
        (n, random) ->
            Task.insert(
                "actuary",
                Insurer.FEE,
                "procedure-" + n,
                Map.of("price", 8_000 + random.nextLong(500 * (n + 1)), "therapy", n % 10 == 1)));
    enrol(script, north);
    enrol(script, south);
    script.step(script.scaled(60_000), (_, random) -> claim(north, random));
    script.step(script.scaled(20_000), (_, random) -> claim(south, random));
    script.step(north.clinics(), (n, _) -> remit(north, n));
    script.agentGoesWrong();
    script.step(
        north.families() / 3,
        (n, _) -> Task.delete(AppScript.AGENT, Insurer.COVER, north.cover(3 * n)));
    for (int round = 0; round < ROUNDS; round++) {
      script.step(script.scaled(20_000), (_, random) -> work(north, random));
      script.step(north.clinics(), (n, _) -> remit(north, n));
    }
    script.liveOnDamage(0.01, (_, random) -> work(north, random));
    script.liveElsewhere(0.04, (_, random) -> work(south, random));
  }

  private static void enrol(AppScript script, Region region) {
    script.step(
        region.employers(),
        (n, _) -> Task.insert("sales", Insurer.FUND, region.employer(n), Map.of()));
    script.step(
        region.clinics(),
        (n, random) ->
            Task.insert(
                "network",
                Insurer.CONTRACT,
                region.clinic(n),
                Map.of("percent", random.nextInt(70, 121))));
    script.step(
        region.families(),
        (n, random) -> {
          var fields =
              new HashMap<String, Object>(
                  Map.of("employer", region.employerOf(n), "spent", 0, "visitsLeft", VISITS));
          if (random.nextInt(8) == 0) {
            fields.put("email", region.family(n) + "@example.com");
          }
          return Task.insert("sales", Insurer.FAMILY, region.family(n), fields);
        });
    script.step(
        region.families(),
        (n, random) ->
            Task.insert(
                AppScript.AGENT,
                Insurer.COVER,
                region.cover(n),
                Map.of("tier", TIERS.get(random.nextInt(TIERS.size())))));
    script.step(
        region.families() / LEAVER_EVERY,
        (n, _) ->
            Task.delete("personnel", Insurer.COVER, region.cover((n + 1) * LEAVER_EVERY - 1)));
  }

  /** Mostly claims, with a few early payments and calls to the help desk. */
  private static Task work(Region region, SplittableRandom random) {
    return switch (random.nextInt(200)) {
      case 0 -> remit(region, Skew.pick(random, region.clinics()));
      case 1 -> {
        String family = region.family(random.nextInt(region.families()));
        yield Task.set("help-desk", Insurer.NOTE, family, "Told them what they have spent")
            .afterReading(Insurer.FAMILY, family);
      }
      default -> claim(region, random);
    };
  }

  private static Task claim(Region region, SplittableRandom random) {
    boolean chronic = random.nextInt(5) == 0;
    int family = chronic ? Skew.pick(random, region.families()) : random.nextInt(region.families());
    String clinic = region.clinic(Skew.pick(random, region.clinics()));
    var claim =
        new Insurer.Claim(
            region.family(family),
            random.nextInt(365),
            clinic,
            "procedure-" + Skew.pick(random, PROCEDURES));
    return Task.invoke(clinic, Insurer.SUBMIT, claim);
  }

  private static Task remit(Region region, long clinic) {
    return Task.invoke("treasury", Insurer.REMIT, new Insurer.Remit(region.clinic(clinic)));
  }

  @Override
  public void check(AppRows rows, Consumer<String> broken) {
    new Audit(rows, broken).run();
  }
}
