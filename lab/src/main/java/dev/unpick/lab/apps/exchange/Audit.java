package dev.unpick.lab.apps.exchange;

import dev.unpick.lab.apps.AppRows;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.RowView;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The end-of-day reconciliation of the tape, the book, clients' accounts and the clearing house.
 */
final class Audit {
  private final AppRows rows;
  private final Consumer<String> broken;

  /** What the tape says that each account, holding and position has gained. */
  private final Map<String, Long> gained = new HashMap<>();

  /** What open orders tie up in each account and holding. */
  private final Map<String, Long> held = new HashMap<>();

  Audit(AppRows rows, Consumer<String> broken) {
    this.rows = rows;
    this.broken = broken;
  }

  void run() {
    rows.all(Exchange.LISTING).values().forEach(this::market);
    rows.all(Exchange.ORDER).values().forEach(this::order);
    balances(Exchange.CASH, Exchange.CASH_HELD, App.OPENING_CASH);
    balances(Exchange.SHARES, Exchange.SHARES_HELD, App.OPENING_SHARES);
    for (RowView position : rows.all(Exchange.POSITION).values()) {
      agree(position, Exchange.NET_SHARES, gained.getOrDefault(position.key(), 0L));
      agree(position, Exchange.NET_CASH, gained.getOrDefault(position.key() + "/cash", 0L));
    }
  }

  private void market(RowView listing) {
    String symbol = listing.key();
    long close = listing.get(Exchange.CLOSE);
    long volume = 0;
    for (RowView trade : rows.under(Exchange.TRADE, symbol).values()) {
      long price = trade.get(Exchange.TRADE_PRICE);
      long size = trade.get(Exchange.TRADE_SIZE);
      if (Math.abs(price - close) * 20 > close) {
        broken.accept("Trade " + trade.key() + " at " + price + " is over 5% from the close");
      }
      settle(trade.get(Exchange.BUYER), symbol, price, size);
      settle(trade.get(Exchange.SELLER), symbol, price, -size);
      volume += size;
    }
    agree(listing, Exchange.VOLUME, volume);
    var bid = rows.under(Exchange.BOOK, symbol + "/bid").firstEntry();
    var ask = rows.under(Exchange.BOOK, symbol + "/ask").firstEntry();
    if (bid != null
        && ask != null
        && bid.getValue().get(Exchange.PRICE) >= ask.getValue().get(Exchange.PRICE)) {
      broken.accept("The book of " + symbol + " is crossed");
    }
    for (RowView quote : rows.under(Exchange.BOOK, symbol).values()) {
      String order = quote.get(Exchange.OWNER) + "/" + quote.get(Exchange.ORDER_ID);
      agree(quote, Exchange.LEFT, rows.row(Exchange.ORDER, order).find(Exchange.OPEN).orElse(0L));
    }
  }

  private void settle(String account, String symbol, long price, long shares) {
    String position = rows.row(Exchange.ACCOUNT, account).get(Exchange.MEMBER) + "/" + symbol;
    gained.merge(account, -price * shares, Long::sum);
    gained.merge(account + "/" + symbol, shares, Long::sum);
    gained.merge(position + "/cash", -price * shares, Long::sum);
    gained.merge(position, shares, Long::sum);
  }

  private void order(RowView order) {
    String account = order.key().substring(0, order.key().indexOf('/'));
    String symbol = order.get(Exchange.SYMBOL);
    long open = order.get(Exchange.OPEN);
    if (open != 0 && !rows.row(Exchange.RESTING, symbol + "/" + order.key()).exists()) {
      broken.accept("Order " + order.key() + " has " + open + " open, and is not in the book");
    }
    if (order.get(Exchange.BUYS)) {
      held.merge(account, open * order.get(Exchange.LIMIT), Long::sum);
    } else {
      held.merge(account + "/" + symbol, open, Long::sum);
    }
  }

  /** A free balance may be negative: an order that is no longer covered stands until a decision. */
  private void balances(Field<Long> free, Field<Long> tiedUp, long opening) {
    for (RowView row : rows.all(free.table()).values()) {
      long tied = held.getOrDefault(row.key(), 0L);
      agree(row, tiedUp, tied);
      long start = opening * App.wealth(row.key().split("/", 2)[0]);
      agree(row, free, start + gained.getOrDefault(row.key(), 0L) - tied);
    }
  }

  private void agree(RowView row, Field<Long> field, long right) {
    if (row.get(field) != right) {
      broken.accept(field + " of " + row.key() + " is " + row.get(field) + ", not " + right);
    }
  }
}
