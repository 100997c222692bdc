package dev.unpick.lab.apps.exchange;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A broker that holds clients' cash and shares, a market that matches limit orders by price and
 * time, and a clearing house that nets its members' trades. Money is in cents.
 */
public final class Exchange implements ServiceProvider {
  static final Table ACCOUNT = Table.of("broker", "account");
  static final Field<String> MEMBER = ACCOUNT.text("member");
  static final Field<Long> CASH = ACCOUNT.counter("cash");
  static final Field<Long> CASH_HELD = ACCOUNT.counter("held");
  static final Table HOLDING = Table.of("broker", "holding");
  static final Field<Long> SHARES = HOLDING.counter("shares");
  static final Field<Long> SHARES_HELD = HOLDING.counter("held");
  static final Table ORDER = Table.of("broker", "order");
  static final Field<String> SYMBOL = ORDER.text("symbol");
  static final Field<Boolean> BUYS = ORDER.flag("buys");
  static final Field<Long> LIMIT = ORDER.integer("limit");
  static final Field<Long> OPEN = ORDER.integer("open");

  static final Table LISTING = Table.of("market", "listing");
  static final Field<Long> CLOSE = LISTING.integer("close");
  static final Field<Long> LOT = LISTING.integer("lot");
  static final Field<Long> LAST = LISTING.integer("last");
  static final Field<Long> VOLUME = LISTING.counter("volume");
  static final Table BOOK = Table.scannable("market", "book");
  static final Field<String> OWNER = BOOK.text("account");
  static final Field<String> ORDER_ID = BOOK.text("order");
  static final Field<Long> PRICE = BOOK.integer("price");
  static final Field<Long> LEFT = BOOK.integer("left");
  static final Table RESTING = Table.of("market", "resting");
  static final Field<String> BOOK_KEY = RESTING.text("key");
  static final Table TRADE = Table.of("market", "trade");
  static final Field<String> BUYER = TRADE.text("buyer");
  static final Field<String> SELLER = TRADE.text("seller");
  static final Field<Long> TRADE_PRICE = TRADE.integer("price");
  static final Field<Long> TRADE_SIZE = TRADE.integer("size");

  static final Table POSITION = Table.of("clearing", "position");
  static final Field<Long> NET_CASH = POSITION.counter("cash");
  static final Field<Long> NET_SHARES = POSITION.counter("shares");

  public record Order(
      String account, String id, String symbol, boolean buys, long limit, long size) {}

  public record Cancel(String account, String id) {}

  public record Withdraw(String symbol, String account, String id) {}

  public record Fill(String account, String id, long price, long size) {}

  public record Leg(String member, String symbol, long cash, long shares) {}

  public record Report(String symbol, long price, long size) {}

  static final Endpoint<Order> PLACE = new Endpoint<>("broker", "place", Order.class, "account");
  static final Endpoint<Cancel> CANCEL =
      new Endpoint<>("broker", "cancel", Cancel.class, "account");
  private static final Endpoint<Fill> FILL =
      new Endpoint<>("broker", "fill", Fill.class, "account");
  private static final Endpoint<Cancel> RELEASE =
      new Endpoint<>("broker", "release", Cancel.class, "account");
  private static final Endpoint<Order> MATCH =
      new Endpoint<>("market", "match", Order.class, "symbol");
  private static final Endpoint<Withdraw> WITHDRAW =
      new Endpoint<>("market", "withdraw", Withdraw.class, "symbol");
  private static final Endpoint<Leg> NET = new Endpoint<>("clearing", "net", Leg.class, "member");

  private static final EffectKind<Report> BLOCK_TRADE =
      EffectKind.through("carrier", "block-trade", Report.class)
          .voidable()
          .deduplicatedFor(Duration.ofHours(24))
          .searchable()
          .sentEvenIfLate();

  private static final long BLOCK_SIZE = 500;
  private static final long MAX_PRICE = 9_999_999;
  private static final int PAGE = 10;

  private static void place(Context context, Order order) {
    long lot = context.lookUp(LISTING, order.symbol()).get(LOT);
    if (order.size() <= 0 || order.size() % lot != 0) {
      throw new Rejection("Order whole lots of " + lot);
    }
    if (order.limit() <= 0 || order.limit() >= MAX_PRICE) {
      throw new Rejection("The limit is out of range");
    }
    Row row = context.row(ORDER, order.account() + "/" + order.id());
    if (row.exists()) {
      throw new Rejection("That order id has been used");
    }
    if (order.buys()) {
      long cost = order.limit() * order.size();
      Row account = context.row(ACCOUNT, order.account());
      if (!account.atLeast(CASH, cost)) {
        throw new Rejection("Not enough cash");
      }
      account.add(CASH, -cost).add(CASH_HELD, cost);
    } else {
      Row holding = context.row(HOLDING, order.account() + "/" + order.symbol());
      if (!holding.atLeast(SHARES, order.size())) {
        throw new Rejection("Not enough shares");
      }
      holding.add(SHARES, -order.size()).add(SHARES_HELD, order.size());
    }
    row.insert()
        .set(SYMBOL, order.symbol())
        .set(BUYS, order.buys())
        .set(LIMIT, order.limit())
        .set(OPEN, order.size());
    context.call("match", MATCH, order);
  }

  private static void cancel(Context context, Cancel cancel) {
    Row order = context.row(ORDER, cancel.account() + "/" + cancel.id());
    if (order.get(OPEN) == 0) {
      throw new Rejection("The order is no longer open");
    }
    context.call(
        "withdraw", WITHDRAW, new Withdraw(order.get(SYMBOL), cancel.account(), cancel.id()));
  }

  private static void fill(Context context, Fill fill) {
    Row order = context.row(ORDER, fill.account() + "/" + fill.id());
    order.set(OPEN, order.get(OPEN) - fill.size());
    String symbol = order.get(SYMBOL);
    Row account = context.row(ACCOUNT, fill.account());
    Row holding = context.row(HOLDING, fill.account() + "/" + symbol);
    long value = fill.price() * fill.size();
    if (order.get(BUYS)) {
      long held = order.get(LIMIT) * fill.size();
      account.add(CASH_HELD, -held).add(CASH, held - value);
      (holding.exists() ? holding : holding.insert()).add(SHARES, fill.size());
      context.call("net", NET, new Leg(account.get(MEMBER), symbol, -value, fill.size()));
    } else {
      holding.add(SHARES_HELD, -fill.size());
      account.add(CASH, value);
      context.call("net", NET, new Leg(account.get(MEMBER), symbol, value, -fill.size()));
    }
  }

  private static void release(Context context, Cancel cancel) {
    Row order = context.row(ORDER, cancel.account() + "/" + cancel.id());
    long open = order.get(OPEN);
    if (order.get(BUYS)) {
      long held = open * order.get(LIMIT);
      context.row(ACCOUNT, cancel.account()).add(CASH_HELD, -held).add(CASH, held);
    } else {
      context
          .row(HOLDING, cancel.account() + "/" + order.get(SYMBOL))
          .add(SHARES_HELD, -open)
          .add(SHARES, open);
    }
    order.set(OPEN, 0L);
  }

  /** The start of a price's keys in the book. On each side the best price sorts first. */
  private static String level(String symbol, boolean bid, long price) {
    return String.format(
        Locale.ROOT, "%s/%s/%07d", symbol, bid ? "bid" : "ask", bid ? MAX_PRICE - price : price);
  }

  private static void match(Context context, Order order) {
    String from = order.symbol() + (order.buys() ? "/ask/" : "/bid/");
    String to = level(order.symbol(), !order.buys(), order.limit()) + "~";
    long left = order.size();
    List<Row> page;
    do {
      page = context.scan(BOOK, from, to, PAGE);
      for (int i = 0; i < page.size() && left > 0; i++) {
        left -= trade(context, order, left, page.get(i));
      }
    } while (left > 0 && page.size() == PAGE);
    if (left > 0) {
      String key =
          level(order.symbol(), order.buys(), order.limit())
              + String.format(Locale.ROOT, "/%012d", context.serial("arrival", "arrival"));
      context
          .row(BOOK, key)
          .insert()
          .set(OWNER, order.account())
          .set(ORDER_ID, order.id())
          .set(PRICE, order.limit())
          .set(LEFT, left);
      resting(context, order.account(), order.id()).insert().set(BOOK_KEY, key);
    }
  }

  private static long trade(Context context, Order order, long wanted, Row quote) {
    String owner = quote.get(OWNER);
    String id = quote.get(ORDER_ID);
    long price = quote.get(PRICE);
    long size = Math.min(wanted, quote.get(LEFT));
    if (size == quote.get(LEFT)) {
      quote.delete();
      resting(context, owner, id).delete();
    } else {
      quote.set(LEFT, quote.get(LEFT) - size);
    }
    String name = owner + ":" + id;
    long number = context.serial("trade", name);
    context
        .row(TRADE, order.symbol() + "/" + number)
        .insert()
        .set(BUYER, order.buys() ? order.account() : owner)
        .set(SELLER, order.buys() ? owner : order.account())
        .set(TRADE_PRICE, price)
        .set(TRADE_SIZE, size);
    context.row(LISTING, order.symbol()).set(LAST, price).add(VOLUME, size);
    context.call("maker:" + name, FILL, new Fill(owner, id, price, size));
    context.call("taker:" + name, FILL, new Fill(order.account(), order.id(), price, size));
    if (size >= BLOCK_SIZE) {
      context.effect(
          "report:" + name,
          BLOCK_TRADE,
          "trade-" + number,
          new Report(order.symbol(), price, size));
    }
    return size;
  }

  private static void withdraw(Context context, Withdraw withdraw) {
    Row resting = resting(context, withdraw.account(), withdraw.id());
    if (resting.exists()) {
      context.row(BOOK, resting.get(BOOK_KEY)).delete();
      resting.delete();
      context.call("release", RELEASE, new Cancel(withdraw.account(), withdraw.id()));
    }
  }

  private static Row resting(Context context, String account, String id) {
    return context.row(RESTING, context.key() + "/" + account + "/" + id);
  }

  private static void net(Context context, Leg leg) {
    Row position = context.row(POSITION, leg.member() + "/" + leg.symbol());
    (position.exists() ? position : position.insert())
        .add(NET_CASH, leg.cash())
        .add(NET_SHARES, leg.shares());
  }

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named("broker")
            .tables(ACCOUNT, HOLDING, ORDER)
            .handler(Handler.of(PLACE, 1, Exchange::place))
            .handler(Handler.of(CANCEL, 1, Exchange::cancel))
            .handler(Handler.of(FILL, 1, Exchange::fill).internal())
            .handler(Handler.of(RELEASE, 1, Exchange::release).internal())
            .build(),
        Service.named("market")
            .tables(LISTING, BOOK, RESTING, TRADE)
            .handler(Handler.of(MATCH, 1, Exchange::match).internal())
            .handler(Handler.of(WITHDRAW, 1, Exchange::withdraw).internal())
            .effect(BLOCK_TRADE)
            .build(),
        Service.named("clearing")
            .tables(POSITION)
            .handler(Handler.of(NET, 1, Exchange::net).internal())
            .build());
  }
}
