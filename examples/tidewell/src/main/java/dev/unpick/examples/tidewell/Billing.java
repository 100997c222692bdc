package dev.unpick.examples.tidewell;

import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;

/** Accounts, invoices and the ledger, partitioned by customer. */
public final class Billing {
  public record Open(String customer, String email, long creditLimit) {}

  public record Invoice(String customer, String order, long pence) {}

  public record Amount(String customer, long pence) {}

  public record Collection(String customer, String zone, long grams) {}

  /** A ledger entry. A debit is positive. */
  public record Posting(String customer, String memo, long pence) {
    Posting reversed() {
      return new Posting(customer, "Reversal of " + memo, -pence);
    }
  }

  public final String service;

  public final Table accounts;
  public final Field<Long> creditLimit;

  /** What the customer owes. Once every posting has arrived, it equals {@link #posted}. */
  public final Field<Long> balance;

  /** The sum of the customer's ledger entries. */
  public final Field<Long> posted;

  /** Storage and collection fees, which go on the monthly statement. */
  public final Field<Long> unbilled;

  /** Keyed by {@code customer/order}. */
  public final Table invoices;

  public final Field<Long> number;
  public final Field<Long> amount;
  public final Field<Long> refunded;

  /** Keyed by {@code customer/entry number}. No repair rewrites an entry: it posts the opposite. */
  public final Table ledger;

  public final Field<String> memo;
  public final Field<Long> entryAmount;

  public final Endpoint<Open> open;
  public final Endpoint<Invoice> invoice;
  public final Endpoint<Invoice> refund;
  public final Endpoint<Amount> pay;
  public final Endpoint<Amount> credit;
  public final Endpoint<Amount> meter;
  public final Endpoint<Collection> collect;
  public final Endpoint<Posting> post;

  Billing(String service) {
    this.service = service;

    accounts = Table.of(service, "accounts");
    creditLimit = accounts.integer("creditLimit");
    balance = accounts.counter("balance");
    posted = accounts.counter("posted");
    unbilled = accounts.counter("unbilled");

    invoices = Table.of(service, "invoices");
    number = invoices.integer("number");
    amount = invoices.integer("amount");
    refunded = invoices.counter("refunded");

    ledger = Table.of(service, "ledger");
    memo = ledger.text("memo");
    entryAmount = ledger.integer("amount");

    open = new Endpoint<>(service, "open", Open.class, "customer");
    invoice = new Endpoint<>(service, "invoice", Invoice.class, "customer");
    refund = new Endpoint<>(service, "refund", Invoice.class, "customer");
    pay = new Endpoint<>(service, "pay", Amount.class, "customer");
    credit = new Endpoint<>(service, "credit", Amount.class, "customer");
    meter = new Endpoint<>(service, "meter", Amount.class, "customer");
    collect = new Endpoint<>(service, "collect", Collection.class, "customer");
    post = new Endpoint<>(service, "post", Posting.class, "customer");
  }
}
