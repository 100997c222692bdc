package dev.unpick.examples.tidewell;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Money;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;

/** Bills orders, takes payments, and decides whether a customer's credit covers an order. */
final class BillingHandlers {
  private final Region region;
  private final Billing own;

  /** An effect and not a call, because auditors need a wrong entry reversed, never erased. */
  private final EffectKind<Billing.Posting> posting;

  BillingHandlers(Region region) {
    this.region = region;
    this.own = region.billing();
    this.posting =
        EffectKind.into(own.post, "posting")
            .reversedBy(Billing.Posting::reversed)
            .worth(it -> new Money("GBP", it.pence()))
            .sentEvenIfLate();
  }

  Service service() {
    return Service.named(own.service)
        .tables(own.accounts, own.invoices, own.ledger)
        .effect(posting)
        .handler(
            Handler.of(own.open, 1, this::open)
                .writes(own.accounts)
                .calls(region.notifications().register)
                .described("Opens a customer's account."))
        .handler(
            Handler.of(own.pay, 1, this::pay)
                .writes(own.balance)
                .fact()
                .described("Records a payment that arrived."))
        .handler(
            Handler.of(own.refund, 1, this::refund)
                .writes(own.refunded, own.balance)
                .described("Gives back part of an invoice."))
        .handler(
            Handler.of(own.credit, 1, this::credit)
                .writes(own.balance)
                .described("Credits an account for returned goods."))
        .handler(
            Handler.of(own.meter, 1, this::meter)
                .writes(own.unbilled)
                .described("Charges a storage fee."))
        .handler(
            Handler.of(own.collect, 1, this::collect)
                .writes(own.unbilled)
                .described("Charges for collecting a parcel from the customer."))
        .handler(
            Handler.of(own.invoice, 1, this::invoice)
                .writes(own.invoices, own.balance)
                .calls(region.orders().creditChecked, region.notifications().invoiced)
                .internal())
        .handler(Handler.of(own.post, 1, this::post).writes(own.ledger, own.posted).internal())
        .build();
  }

  private void open(Context context, Billing.Open input) {
    Rules.create(context, own.accounts, input.customer()).set(own.creditLimit, input.creditLimit());
    context.call(
        "contact",
        region.notifications().register,
        new Notifications.Register(input.customer(), input.email()));
  }

  private void invoice(Context context, Billing.Invoice input) {
    // A replay gets the same serial, so a corrected invoice keeps the number that the customer has.
    long number = context.serial("invoices", "number");
    context
        .row(own.invoices, input.customer() + "/" + input.order())
        .insert()
        .set(own.number, number)
        .set(own.amount, input.pence());
    Row account = charge(context, "invoice " + number, input.pence());
    boolean held = account.atLeast(own.balance, account.get(own.creditLimit) + 1);
    context.call(
        "credit", region.orders().creditChecked, new Orders.CreditChecked(input.order(), held));
    context.call(
        "mail",
        region.notifications().invoiced,
        new Notifications.Invoiced(input.customer(), input.order(), number, input.pence(), held));
  }

  private void refund(Context context, Billing.Invoice input) {
    long pence = Rules.positive("amount", input.pence());
    Row invoice = context.row(own.invoices, input.customer() + "/" + input.order());
    if (invoice.add(own.refunded, pence).atLeast(own.refunded, invoice.get(own.amount) + 1)) {
      throw new Rejection("Refunds would come to more than the invoice");
    }
    charge(context, "refund on invoice " + invoice.get(own.number), -pence);
  }

  private void pay(Context context, Billing.Amount input) {
    charge(context, "payment", -Rules.positive("amount", input.pence()));
  }

  private void credit(Context context, Billing.Amount input) {
    charge(context, "credit note", -Rules.positive("amount", input.pence()));
  }

  /** Moves the balance, and posts the same amount to the ledger. */
  private Row charge(Context context, String memo, long pence) {
    context.effect(
        "entry", posting, context.key(), new Billing.Posting(context.key(), memo, pence));
    return context.row(own.accounts, context.key()).add(own.balance, pence);
  }

  private void post(Context context, Billing.Posting input) {
    context
        .row(own.ledger, input.customer() + "/" + context.serial("entries", "entry"))
        .insert()
        .set(own.memo, input.memo())
        .set(own.entryAmount, input.pence());
    context.row(own.accounts, input.customer()).add(own.posted, input.pence());
  }

  private void meter(Context context, Billing.Amount input) {
    context
        .row(own.accounts, input.customer())
        .add(own.unbilled, Rules.positive("amount", input.pence()));
  }

  private void collect(Context context, Billing.Collection input) {
    long grams = Rules.positive("weight", input.grams());
    context
        .row(own.accounts, input.customer())
        .add(own.unbilled, region.tariffs().postage(context, input.zone(), grams));
  }
}
