package dev.unpick.lab.attach;

import static java.util.stream.Collectors.joining;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Money;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The service that a shop's database sends its bills to. It knows nothing of that database. */
public final class Billing implements ServiceProvider {
  public static final Table INVOICES = Table.of("billing", "invoices");
  public static final Field<Long> TOTAL = INVOICES.integer("total");

  public record Bill(String customer, String order, long pence) {}

  public record Charge(String customer, long pence) {}

  public static final Endpoint<Bill> BILL =
      new Endpoint<>("billing", "bill", Bill.class, "customer");

  public static final EffectKind<Charge> CHARGE =
      EffectKind.through("cards", "charge", Charge.class)
          .deduplicatedFor(Duration.ofHours(24))
          .worth(it -> new Money("GBP", it.pence()))
          .reversedBy(it -> new Charge(it.customer(), -it.pence()))
          .adjustedBy((sent, right) -> new Charge(sent.customer(), right.pence() - sent.pence()));

  public static final String CORRECTION = "Correction";

  public static final EffectKind<Mail> MAIL =
      EffectKind.through("mail", "invoice", Mail.class)
          .deduplicatedFor(Duration.ofHours(24))
          .correctedBy(
              changes ->
                  new Mail(
                      CORRECTION,
                      changes.stream()
                          .map(
                              it ->
                                  it.right() == null
                                      ? "Withdrawn: " + it.sent().body()
                                      : it.right().body())
                          .collect(joining("\n"))));

  public static Service service() {
    return Service.named("billing")
        .tables(INVOICES)
        .handler(Handler.of(BILL, 1, Billing::bill).writes(INVOICES))
        .effect(CHARGE)
        .effect(MAIL)
        .build();
  }

  private static void bill(Context context, Bill bill) {
    context.row(INVOICES, bill.customer() + "/" + bill.order()).upsert().set(TOTAL, bill.pence());
    context.effect("card", CHARGE, bill.customer(), new Charge(bill.customer(), bill.pence()));
    context.effect(
        "mail",
        MAIL,
        bill.customer(),
        new Mail("Invoice", "Order %s costs %d".formatted(bill.order(), bill.pence())));
  }

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(service());
  }
}
