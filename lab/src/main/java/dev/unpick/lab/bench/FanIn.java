package dev.unpick.lab.bench;

import dev.unpick.lab.apps.AppRows;
import dev.unpick.lab.apps.AppScript;
import dev.unpick.lab.apps.BenchApp;
import dev.unpick.lab.load.Skew;
import dev.unpick.lab.load.Task;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import picocli.CommandLine.Command;

/** Whether a few keys that all the damage flows into hold a repair up. */
@Command(
    name = "fan-in",
    description = "300,000 damaged actions on skewed keys, which each call one of four totals.")
final class FanIn extends Scenario implements BenchApp {
  private static final int SALES = 300_000;
  private static final int TILLS = 10_000;
  private static final int TOTALS = 4;
  private static final long PRICE = 120;
  private static final String SPOILED = "spoiled-";
  private static final String SOUND = "sound-";

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    return repair(this, terminal);
  }

  @Override
  public ServiceProvider services() {
    return new Tills();
  }

  @Override
  public void write(AppScript script) {
    int tills = script.scaled(TILLS);
    script.step(TOTALS, (n, _) -> Task.insert("manager", Tills.TOTALS, "total-" + n, Map.of()));
    for (String kind : List.of(SPOILED, SOUND)) {
      script.step(
          tills, (n, _) -> Task.insert("manager", Tills.TILLS, kind + n, Map.of("price", PRICE)));
    }
    script.agentGoesWrong();
    script.step(tills, (n, _) -> Task.set(AppScript.AGENT, Tills.PRICE, SPOILED + n, 666L));
    script.step(script.scaled(SALES), (_, random) -> sale(SPOILED, tills, random));
    script.liveOnDamage(0.02, (_, random) -> sale(SPOILED, tills, random));
    script.liveElsewhere(0.05, (_, random) -> sale(SOUND, tills, random));
  }

  @Override
  public void check(AppRows rows, Consumer<String> broken) {
    long units = 0;
    for (RowView till : rows.all(Tills.TILLS).values()) {
      units += till.get(Tills.UNITS);
      if (till.get(Tills.TAKINGS) != PRICE * till.get(Tills.UNITS)) {
        broken.accept(till.key() + " has sold at a wrong price");
      }
    }
    long total =
        rows.all(Tills.TOTALS).values().stream().mapToLong(row -> row.get(Tills.TOTAL)).sum();
    if (total != PRICE * units) {
      broken.accept("The totals come to " + total + ", not " + PRICE * units);
    }
  }

  private static Task sale(String kind, int tills, SplittableRandom random) {
    var sale =
        new Tills.Sale(
            kind + Skew.pick(random, tills),
            random.nextInt(1, 10),
            "total-" + random.nextInt(TOTALS));
    return Task.invoke(AppScript.user(random), Tills.SELL, sale);
  }
}
