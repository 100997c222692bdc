package dev.unpick.lab.tidewell;

import dev.unpick.examples.tidewell.Orders;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Series;
import dev.unpick.lab.load.Skew;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The night that the pricing agent went wrong. In the evening it still works well. Then it spoils
 * one zone's tariff, and for six hours rewrites the prices on new orders, which are billed, mailed,
 * shipped and edited all the while. In the morning it is still at it.
 */
public final class BadNight {
  public static final Duration EVENING = Duration.ofHours(1);
  public static final Duration LENGTH = Duration.ofHours(6);

  /** The least time between a task of the night and one that depends on it. */
  public static final Duration GAP = Duration.ofMinutes(3);

  /** Six lines each: 90,000 lines. */
  public static final int FULL_ORDERS = 15_000;

  public static final int FULL_TARIFF_READERS = 200_000;

  private static final int STEPS = 7;
  private static final int ACTIONS_PER_ORDER = 26;
  private static final int GOOD_PRICE_CHANGES = 500;

  /** Shares of live traffic: work on damaged orders, and new readers of the bad tariff. */
  private static final double LIVE_ORDER_SHARE = 0.01;

  private static final double LIVE_TARIFF_SHARE = 0.002;

  private final Firm firm;
  private final OrderBook book;
  private final double mispricedShare;
  private final long tariffReaders;
  private final Everyday everyday;

  /**
   * Describes a night.
   *
   * @param mispricedShare how many of the book's orders the agent rewrites
   * @param tariffReaders how many quotes, weighings, collections and transfers read the bad tariff
   */
  public BadNight(Firm firm, OrderBook book, double mispricedShare, long tariffReaders) {
    this.firm = firm;
    this.book = book;
    this.mispricedShare = mispricedShare;
    this.tariffReaders = tariffReaders;
    this.everyday = new Everyday(firm, "night");
  }

  /** The full damage, times a scale. */
  public static BadNight scaled(Firm firm, double scale) {
    var book = new GeneratedOrders(firm, Math.max(1, (int) (FULL_ORDERS * scale)));
    return new BadNight(firm, book, 1, (long) (FULL_TARIFF_READERS * scale));
  }

  public Schedule setUp(Span span) {
    return Schedule.all(firm.setUp(span), book.setUp(span));
  }

  /** The agent's good work, which a revocation from the start of the night must leave alone. */
  public Schedule evening(Span span) {
    return firm.series("good-prices", GOOD_PRICE_CHANGES, span)
        .each(
            (_, random) -> {
              Firm.Located order = firm.standingOrder(random);
              String line = Orders.lineKey(order.key(), Firm.lineNumber(random));
              return Task.readAndSet(
                  Firm.PRICING_AGENT, order.region().orders().price, line, Firm.price(random));
            });
  }

  public Schedule night(Span span) {
    Span afterTariff = new Span(Span.starting(span.fromMicros(), GAP).toMicros(), span.toMicros());
    return Schedule.all(
        firm.series("bad-tariff", 1, span).each((_, _) -> firm.spoilTariff(900)),
        readers(firm.series("readers", tariffReaders, afterTariff)),
        orders(span.shortenedBy(GAP.multipliedBy(STEPS))),
        book.adjustments(span));
  }

  /** How much ordinary traffic brings the whole history to about this many actions. */
  public long ordinaryActionsIn(long history) {
    long own = firm.setUpActions() + tariffReaders + (long) ACTIONS_PER_ORDER * book.size();
    return Math.max(0, history - own);
  }

  /** How many lines the agent rewrites. */
  public long mispricedLines() {
    return IntStream.range(0, book.size())
        .parallel()
        .mapToObj(this::order)
        .filter(NightOrder::isMispriced)
        .mapToLong(order -> order.sale().lines().size())
        .sum();
  }

  /** A line that the agent rewrites, with the price that it was ordered at. */
  public record RewrittenLine(Orders orders, String key, BigDecimal rightPrice) {}

  public List<RewrittenLine> rewrittenLines() {
    return IntStream.range(0, book.size())
        .mapToObj(this::order)
        .filter(NightOrder::isMispriced)
        .flatMap(NightOrder::lines)
        .toList();
  }

  /** The key of a line of the first region that the agent rewrote and that was then billed. */
  public Optional<String> exampleLine() {
    return IntStream.range(0, book.size())
        .mapToObj(this::order)
        .filter(order -> order.isMispriced() && order.billed() && order.sale().pence() > 0)
        .filter(order -> order.sale().region().equals(firm.regions().getFirst()))
        .map(order -> Orders.lineKey(order.sale().order(), 1))
        .findFirst();
  }

  private Series orders(Span starts) {
    return firm.series("orders", book.size(), starts)
        .then(Duration.ZERO, (item, random, out) -> order(item).place(random, out))
        .then(GAP, (item, _, out) -> order(item).misprice(out))
        .then(GAP, (item, random, out) -> order(item).editWhileOpen(random, out))
        .then(GAP, (item, random, out) -> order(item).bill(random, out))
        .then(GAP, (item, random, out) -> order(item).reactToInvoice(random, out))
        .then(GAP, (item, random, out) -> order(item).handleParcel(random, out))
        .then(GAP, (item, random, out) -> order(item).pay(random, out));
  }

  private Series readers(Series series) {
    return series.each((_, random) -> everyday.readBadTariff(random));
  }

  /** What is aimed at the damage while ordinary traffic runs at a rate. */
  public Schedule morning(double rate, long startMicros) {
    double orderRate = rate * LIVE_ORDER_SHARE;
    return Schedule.all(
        readers(Series.atRate(firm.seed("live-readers"), rate * LIVE_TARIFF_SHARE, startMicros)),
        Series.atRate(firm.seed("touches"), orderRate, startMicros)
            .each((_, random) -> touch(random)),
        // Those of the night's orders that are still open get billed, with their wrong prices.
        Series.atRate(firm.seed("late-bills"), orderRate / 5, startMicros)
            .then(
                Duration.ZERO,
                (item, random, out) -> {
                  if (item < book.size() && !order(item).billed()) {
                    out.accept(order(item).checkout(random));
                  }
                }),
        Series.atRate(firm.seed("agent"), 4, startMicros)
            .then(
                Duration.ZERO,
                (_, random, out) -> {
                  NightOrder order = order(random.nextInt(book.size()));
                  if (order.isMispriced()) {
                    out.accept(order.misprice(1));
                  }
                }));
  }

  /** Of some later requests, as many as in the morning are about the night's orders. */
  public long touchesAmong(long requests) {
    return (long) (requests * LIVE_ORDER_SHARE);
  }

  public Schedule touches(long count, Span span) {
    return firm.series("later-touches", count, span).each((_, random) -> touch(random));
  }

  private Task touch(SplittableRandom random) {
    return order(Skew.pick(random, book.size())).touch(random);
  }

  private NightOrder order(long number) {
    return NightOrder.draw(book.sale((int) number), mispricedShare, firm.random("fates", number));
  }
}
