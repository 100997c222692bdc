package dev.unpick.lab.apps.exchange;

import dev.unpick.lab.apps.AppRows;
import dev.unpick.lab.apps.AppScript;
import dev.unpick.lab.apps.BenchApp;
import dev.unpick.lab.load.Skew;
import dev.unpick.lab.load.Task;
import dev.unpick.sdk.ServiceProvider;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * The market maker's feed of share prices sticks at a stale value, so it sells a fifth too cheaply
 * all session. Its quotes empty the bids and then take every buyer. Funds trade on undisturbed.
 */
public final class App implements BenchApp {
  static final long OPENING_CASH = 200_000_000;
  static final long OPENING_SHARES = 20_000;
  private static final int SYMBOLS_EACH = 4;
  private static final int MEMBERS = 12;
  private static final int ROUNDS = 40;

  /** Symbols with their own clients. Client 0 is the market maker. */
  private record Segment(String name, int symbols, int clients) {
    String symbol(long number) {
      return name + number;
    }

    String client(long number) {
      return name + "-client-" + number;
    }

    /** Each client follows a few symbols, and most follow the same ones. */
    int followed(int client, int choice) {
      return (Skew.pick(new SplittableRandom(client), symbols) + choice) % symbols;
    }
  }

  /** How many times the opening cash and shares an account starts with. */
  static long wealth(String account) {
    return account.endsWith("-client-0") ? 100 : 1;
  }

  private static long close(long symbol) {
    return 2_000 + symbol * 7_919 % 6_000;
  }

  @Override
  public ServiceProvider services() {
    return new Exchange();
  }

  @Override
  public void write(AppScript script) {
    var stocks = new Segment("stock", 200, 100 + script.scaled(10_000));
    var funds = new Segment("fund", 50, 100 + script.scaled(2_000));
    open(script, stocks);
    open(script, funds);
    script.step(script.scaled(1_000), (n, random) -> quote(stocks, "early" + n, 100, random));
    script.step(script.scaled(20_000), (n, _) -> trade(stocks, "early", n));
    script.step(script.scaled(10_000), (n, _) -> trade(funds, "early", n));
    script.agentGoesWrong();
    int quotes = script.scaled(100);
    int orders = script.scaled(1_600);
    for (long round = 0; round < ROUNDS; round++) {
      long done = round;
      script.step(quotes, (n, random) -> quote(stocks, "q" + (done * quotes + n), 80, random));
      script.step(orders, (n, _) -> trade(stocks, "day", done * orders + n));
    }
    script.liveOnDamage(0.01, (n, _) -> trade(stocks, "live", n));
    script.liveElsewhere(0.03, (n, _) -> trade(funds, "live", n));
  }

  private static void open(AppScript script, Segment segment) {
    script.step(
        segment.symbols(),
        (n, _) ->
            Task.insert(
                "listings",
                Exchange.LISTING,
                segment.symbol(n),
                Map.of("close", close(n), "lot", 10)));
    script.step(
        segment.clients(),
        (n, random) -> {
          String member = segment.name() + "-member-" + Skew.pick(random, MEMBERS);
          return Task.insert(
              "onboarding",
              Exchange.ACCOUNT,
              segment.client(n),
              Map.of("member", member, "cash", OPENING_CASH * wealth(segment.client(n))));
        });
    script.step(segment.symbols(), (n, _) -> deposit(segment, 0, n));
    script.step(
        (segment.clients() - 1L) * SYMBOLS_EACH,
        (n, _) -> {
          int client = 1 + (int) (n / SYMBOLS_EACH);
          return deposit(segment, client, segment.followed(client, (int) (n % SYMBOLS_EACH)));
        });
  }

  private static Task deposit(Segment segment, int client, long symbol) {
    String key = segment.client(client) + "/" + segment.symbol(symbol);
    return Task.insert(
        "custody",
        Exchange.HOLDING,
        key,
        Map.of("shares", OPENING_SHARES * wealth(segment.client(client))));
  }

  /** The market maker's bid or offer, around what its feed says: a percentage of the close. */
  private static Task quote(Segment segment, String id, int percent, SplittableRandom random) {
    int symbol = Skew.pick(random, segment.symbols());
    boolean buys = random.nextBoolean();
    long limit = close(symbol) * percent / 100 + (buys ? -5 : 5);
    var order = new Exchange.Order(segment.client(0), id, segment.symbol(symbol), buys, limit, 200);
    return Task.invoke(AppScript.AGENT, Exchange.PLACE, order);
  }

  /** A client's order, or for one request in five the cancellation of an earlier one. */
  private static Task trade(Segment segment, String session, long number) {
    if (number % 5 == 4 && number > 200) {
      Exchange.Order old = order(segment, session, number - 201);
      return Task.invoke(
          old.account(), Exchange.CANCEL, new Exchange.Cancel(old.account(), old.id()));
    }
    Exchange.Order order = order(segment, session, number);
    return Task.invoke(order.account(), Exchange.PLACE, order);
  }

  private static Exchange.Order order(Segment segment, String session, long number) {
    var random = new SplittableRandom(((long) session.hashCode() << 32) + number);
    int client = 1 + Skew.pick(random, segment.clients() - 1);
    int symbol = segment.followed(client, random.nextInt(SYMBOLS_EACH));
    boolean buys = random.nextBoolean();
    long eagerness = random.nextInt(-10, 16);
    long size = random.nextInt(20) == 0 ? 1_000 : 10L * random.nextInt(1, 21);
    return new Exchange.Order(
        segment.client(client),
        session + number,
        segment.symbol(symbol),
        buys,
        close(symbol) + (buys ? eagerness : -eagerness),
        size);
  }

  @Override
  public void check(AppRows rows, Consumer<String> broken) {
    new Audit(rows, broken).run();
  }
}
