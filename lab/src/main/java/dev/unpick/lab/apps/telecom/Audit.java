package dev.unpick.lab.apps.telecom;

import dev.unpick.lab.apps.AppRows;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Accounts for every advertised minute and every cent, across the three services. */
final class Audit {
  private final AppRows rows;
  private final Consumer<String> broken;
  private final Map<String, Long> minutesByNetwork = new HashMap<>();
  private final Map<String, Long> centsByNetwork = new HashMap<>();

  Audit(AppRows rows, Consumer<String> broken) {
    this.rows = rows;
    this.broken = broken;
  }

  void run() {
    rows.all(Telecom.LINE).forEach((line, row) -> checkLine(line, row.get(Telecom.BARRED)));
    rows.all(Telecom.NETWORK)
        .forEach(
            (network, row) -> {
              expect(
                  network,
                  "minutes",
                  row.get(Telecom.CARRIED),
                  minutesByNetwork.getOrDefault(network, 0L));
              expect(
                  network,
                  "revenue",
                  row.get(Telecom.REVENUE),
                  centsByNetwork.getOrDefault(network, 0L));
            });
  }

  private void checkLine(String line, boolean barred) {
    long unused = 0;
    long spent = 0;
    for (RowView purchase : rows.under(Telecom.PURCHASE, line).values()) {
      Offer offer = Offer.valueOf(purchase.get(Telecom.BOUGHT));
      unused += offer.minutes;
      spent += offer.cents;
    }
    for (RowView usage : rows.under(Telecom.USAGE, line).values()) {
      String network = usage.get(Telecom.TO_NETWORK);
      long cents = usage.get(Telecom.EXTRA) * rows.row(Telecom.NETWORK, network).get(Telecom.RATE);
      unused -= usage.get(Telecom.BUNDLED);
      spent += cents;
      minutesByNetwork.merge(
          network, usage.get(Telecom.BUNDLED) + usage.get(Telecom.EXTRA), Long::sum);
      centsByNetwork.merge(network, cents, Long::sum);
    }
    RowView wallet = rows.row(Telecom.WALLET, line);
    long balance = wallet.get(Telecom.BALANCE);
    expect(line, "bundled minutes", sum(Telecom.BUNDLE, Telecom.LEFT, line), unused);
    expect(line, "balance", balance, wallet.get(Telecom.PAID_IN) - spent);
    expect(
        line,
        "statement",
        App.OPENING_CENTS + sum(Telecom.STATEMENT, Telecom.AMOUNT, line),
        balance);
    if (barred != (balance <= 0)) {
      broken.accept(line + (barred ? " is barred" : " is open") + " with a balance of " + balance);
    }
  }

  private long sum(Table table, Field<Long> field, String line) {
    return rows.under(table, line).values().stream().mapToLong(it -> it.get(field)).sum();
  }

  private void expect(String key, String what, long found, long right) {
    if (found != right) {
      broken.accept("The " + what + " of " + key + ": " + found + " instead of " + right);
    }
  }
}
