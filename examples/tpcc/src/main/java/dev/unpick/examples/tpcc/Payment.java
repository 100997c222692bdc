package dev.unpick.examples.tpcc;

import static dev.unpick.examples.tpcc.Schema.key;

import dev.unpick.examples.tpcc.Schema.Customer;
import dev.unpick.examples.tpcc.Schema.CustomerName;
import dev.unpick.examples.tpcc.Schema.District;
import dev.unpick.examples.tpcc.Schema.History;
import dev.unpick.examples.tpcc.Schema.Warehouse;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payment transaction. Another warehouse's customer is credited by a call, just after it. */
public record Payment(long warehouse, int district, Payer payer, long amount) {
  public static final Endpoint<Payment> ENDPOINT =
      new Endpoint<>(Tpcc.WAREHOUSES, "payment", Payment.class, "warehouse");
  static final Endpoint<Credit> CREDIT =
      new Endpoint<>(Tpcc.WAREHOUSES, "credit", Credit.class, "home");

  private static final int MAX_DATA_CHARS = 500;
  private static final int MAX_NAMESAKES = 3000;

  /** A customer, by number or else by last name. */
  public record Payer(
      long warehouse, int district, @Nullable Long customer, @Nullable String lastName) {}

  record Credit(long home, Payment payment, String takenAt) {}

  static void run(Context context, Payment in) {
    if (in.amount < 1) {
      throw new Rejection("A payment is at least one cent");
    }
    Row warehouse =
        context.row(Warehouse.TABLE, context.key()).add(Warehouse.YEAR_TO_DATE, in.amount);
    Row district =
        context
            .row(District.TABLE, key(in.warehouse, in.district))
            .add(District.YEAR_TO_DATE, in.amount);
    String takenAt = warehouse.get(Warehouse.NAME) + "    " + district.get(District.NAME);
    var credit = new Credit(in.payer.warehouse, in, takenAt);
    if (credit.home == in.warehouse) {
      credit(context, credit);
    } else {
      context.call("credit", CREDIT, credit);
    }
  }

  static void credit(Context context, Credit credit) {
    Payment in = credit.payment;
    long number = in.payer.customer != null ? in.payer.customer : middleNamesake(context, in.payer);
    Row customer =
        context
            .row(Customer.TABLE, key(credit.home, in.payer.district, number))
            .add(Customer.BALANCE, -in.amount)
            .add(Customer.PAID, in.amount)
            .add(Customer.PAYMENTS, 1);
    if (customer.get(Customer.BAD_CREDIT)) {
      String data =
          "%s %s %s %s %s %s|%s"
              .formatted(
                  number,
                  in.payer.district,
                  credit.home,
                  in.district,
                  in.warehouse,
                  in.amount,
                  customer.find(Customer.DATA).orElse(""));
      customer.set(Customer.DATA, data.substring(0, Math.min(data.length(), MAX_DATA_CHARS)));
    }
    context
        .row(History.TABLE, customer.key() + "/" + context.id("history"))
        .insert()
        .set(History.WAREHOUSE, in.warehouse)
        .set(History.DISTRICT, (long) in.district)
        .set(History.DATE, context.now().toEpochMilli())
        .set(History.AMOUNT, in.amount)
        .set(History.DATA, credit.takenAt);
  }

  /** Of the customers with that last name, in the order of their first names, the middle one. */
  private static long middleNamesake(Context context, Payer payer) {
    String prefix = key(payer.warehouse, payer.district) + "/" + payer.lastName + "/";
    List<Row> namesakes = context.scan(CustomerName.TABLE, prefix, MAX_NAMESAKES);
    if (namesakes.isEmpty()) {
      throw new Rejection("No customer has the last name " + payer.lastName);
    }
    return namesakes.get((namesakes.size() - 1) / 2).get(CustomerName.CUSTOMER);
  }
}
