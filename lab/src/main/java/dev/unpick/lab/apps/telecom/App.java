package dev.unpick.lab.apps.telecom;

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
 * A catalogue agent cuts the consumer bundles to a tenth of their minutes. They run out early, so
 * calls drain wallets, cards are charged and lines are barred.
 */
public final class App implements BenchApp {
  private static final int NETWORKS = 200;
  static final long OPENING_CENTS = 1500;

  @Override
  public ServiceProvider services() {
    return new Telecom();
  }

  @Override
  public void write(AppScript script) {
    var consumers = new Segment("c", script.scaled(20_000), List.of(Offer.SMALL, Offer.LARGE));
    var firms = new Segment("b", script.scaled(5000), List.of(Offer.BUSINESS));

    List<Offer> offers = List.of(Offer.values());
    script.step(offers.size(), (n, _) -> advertise(offers.get((int) n)));
    script.step(
        NETWORKS,
        (n, _) -> Task.insert("wholesale", Telecom.NETWORK, "n" + n, Map.of("rate", 8 + n % 20)));
    for (Segment segment : List.of(consumers, firms)) {
      script.step(
          segment.lines,
          (n, _) -> Task.insert("shop", Telecom.LINE, segment.line(n), Map.of("barred", false)));
      script.step(segment.lines, (n, _) -> segment.openWallet(n));
      script.step(segment.lines, segment.traffic("early"));
    }

    script.agentGoesWrong();
    for (Offer offer : consumers.offers) {
      script.step(
          1,
          (_, _) ->
              Task.set(AppScript.AGENT, Telecom.OFFER_MINUTES, offer.name(), offer.minutes / 10));
    }
    script.step(
        consumers.lines, (n, random) -> consumers.buy(consumers.line(n), "renewal", random));
    script.step(script.scaled(150_000), consumers.traffic("late"));

    script.liveOnDamage(0.012, consumers.traffic("live"));
    script.liveElsewhere(0.05, firms.traffic("live"));
  }

  private static Task advertise(Offer offer) {
    Map<String, Object> fields = Map.of("minutes", offer.minutes, "price", offer.cents);
    return Task.insert("marketing", Telecom.OFFER, offer.name(), fields);
  }

  @Override
  public void check(AppRows rows, Consumer<String> broken) {
    new Audit(rows, broken).run();
  }

  /** The customers who choose among the same offers. */
  private record Segment(String prefix, int lines, List<Offer> offers) {
    String line(long number) {
      return prefix + number;
    }

    /** One wallet in four is refilled from a card. */
    Task openWallet(long number) {
      var fields =
          new HashMap<String, Object>(Map.of("balance", OPENING_CENTS, "paid_in", OPENING_CENTS));
      if (number % 4 == 1) {
        fields.put("card", "card-" + line(number));
      }
      return Task.insert("shop", Telecom.WALLET, line(number), fields);
    }

    Task buy(String line, String id, SplittableRandom random) {
      var buy = new Telecom.Buy(line, id, offers.get(random.nextInt(offers.size())).name());
      return Task.invoke(AppScript.user(random), Telecom.BUY, buy);
    }

    /** Of 100 requests, 4 buy a bundle, 3 redeem a voucher and the rest meter a call. */
    AppScript.Requests traffic(String period) {
      return (n, random) -> {
        String line = line(Skew.pick(random, lines));
        String id = period + n;
        int kind = random.nextInt(100);
        if (kind < 4) {
          return buy(line, id, random);
        }
        if (kind < 7) {
          return Task.invoke(
              AppScript.user(random), Telecom.TOP_UP, new Telecom.Payment(line, id, 2000));
        }
        var call =
            new Telecom.Meter(line, id, "n" + Skew.pick(random, NETWORKS), random.nextInt(1, 16));
        return Task.invoke(AppScript.user(random), Telecom.METER, call);
      };
    }
  }
}
