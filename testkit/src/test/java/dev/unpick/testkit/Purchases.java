package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Money;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Items have a price, a currency and a payee. A purchase pays that, by the kind that it names. */
final class Purchases {
  record Buy(String customer, String item, String kind) {}

  record Pay(String customer, String kind, String payee, Payment payment) {}

  record Payment(String currency, long cents) {
    Payment opposite() {
      return new Payment(currency, -cents);
    }
  }

  record Booked(String customer, long fee) {}

  record Left(
      String customer,
      String id,
      String reference,
      @Nullable Payment sent,
      @Nullable Payment right) {}

  private final Table items = Table.of("shop", "item");
  final Field<Long> price = items.integer("price");
  final Field<String> payee = items.text("payee");
  final Field<String> currency = items.text("currency");
  private final Endpoint<Buy> buy = new Endpoint<>("shop", "buy", Buy.class, "customer");
  private final Endpoint<Pay> pay = new Endpoint<>("bank", "pay", Pay.class, "customer");
  private final Endpoint<Booked> booked =
      new Endpoint<>("bank", "booked", Booked.class, "customer");

  private final Table bans = Table.of("customs", "ban");
  private final Table debts = Table.of("bank", "debt");
  private final Field<Long> debt = debts.integer("cents");
  private final Field<String> debtor = debts.text("party");
  private final Endpoint<Left> left = new Endpoint<>("bank", "left", Left.class, "customer");

  final EffectKind<Payment> cash = kind("cash").onLeft(left);
  final EffectKind<Payment> transfer = kind("transfer").reversedBy(Payment::opposite).onLeft(left);
  final EffectKind<Payment> charge =
      kind("charge")
          .onLeft(left)
          .reversedBy(Payment::opposite)
          .adjustedBy((sent, right) -> new Payment(right.currency, right.cents - sent.cents));

  /** Its result transfers the fee that the carrier names. */
  final EffectKind<Payment> label = kind("label").voidable().onResult(booked);

  /** Its handler makes a transfer. */
  private final EffectKind<Pay> posting =
      EffectKind.into(pay, "posting")
          .reversedBy(it -> new Pay(it.customer, it.kind, it.payee, it.payment.opposite()));

  private final Map<String, EffectKind<Payment>> kinds =
      Map.of("cash", cash, "transfer", transfer, "charge", charge, "label", label);

  final TestCluster unpick;

  Purchases() {
    this(ApprovalPolicy.NONE);
  }

  Purchases(ApprovalPolicy policy) {
    Service shop =
        Service.named("shop")
            .tables(items)
            .effect(posting)
            .handler(Handler.of(buy, 1, this::order))
            .build();
    Service bank =
        Service.named("bank")
            .tables(debts)
            .handler(Handler.of(left, 1, this::book))
            .effect(cash)
            .effect(transfer)
            .effect(charge)
            .effect(label)
            .handler(Handler.of(pay, 1, this::send))
            .handler(
                Handler.of(
                    booked,
                    1,
                    (on, in) -> on.effect("fee", transfer, "carrier", new Payment("EUR", in.fee))))
            .build();
    unpick =
        TestCluster.of(
            new Catalog()
                .add(shop, 1)
                .add(bank, 2)
                .add(Service.named("customs").tables(bans).build(), 1),
            Settings.defaults("test").withApprovals(policy));
  }

  private static EffectKind<Payment> kind(String name) {
    return EffectKind.through("provider", name, Payment.class)
        .worth(it -> new Money(it.currency, it.cents))
        .sentEvenIfLate();
  }

  static Map<String, BigDecimal> euros(long most) {
    return Map.of("EUR", BigDecimal.valueOf(most));
  }

  private void order(Context on, Buy in) {
    var item = on.lookUp(items, in.item);
    var payment = new Payment(item.get(currency), item.get(price));
    if (in.kind.equals("posting")) {
      on.effect(
          "it", posting, in.customer, new Pay(in.customer, "transfer", item.get(payee), payment));
    } else if (payment.cents != 0) {
      on.call("pay", pay, new Pay(in.customer, in.kind, item.get(payee), payment));
    }
  }

  private void send(Context on, Pay in) {
    if (in.customer.equals("foreigner") && on.lookUp(bans, in.customer).exists()) {
      return;
    }
    on.effect("it", kinds.get(in.kind), in.payee, in.payment);
  }

  private void book(Context on, Left in) {
    on.row(debts, in.customer + "/" + Long.toHexString(Hashes.of(0, in.id)))
        .upsert()
        .set(debtor, in.reference)
        .set(debt, (in.sent == null ? 0 : in.sent.cents) - (in.right == null ? 0 : in.right.cents));
  }

  void item(String name, String itsCurrency, long cents) {
    unpick
        .as("owner")
        .insert(items, name, Map.of("price", cents, "currency", itsCurrency, "payee", "supplier"));
  }

  void buy(String customer, String item, String kind) {
    unpick.as("web").call(buy, new Buy(customer, item, kind));
  }

  List<Long> cents(EffectKind<Payment> kind) {
    return unpick.receivers().sent(kind).stream().map(Payment::cents).toList();
  }

  /** What a party has too much, by the word of {@code onLeft}. */
  long debtOf(String party) {
    return Page.all(paging -> operator("olga").exportRows("bank", "debt", paging)).stream()
        .filter(row -> row.fields().path("party").asText().equals(party))
        .mapToLong(row -> row.fields().path("cents").asLong())
        .sum();
  }

  /** Approves a repair as it was read, and gives the cluster time to act. */
  RepairView apply(String operator, RepairView read, Long limit, Map<String, BigDecimal> money) {
    var author = new Control.Author(operator, "Read it", "");
    unpick.order(
        new Control.Apply(author, read.id(), limit, read.orders().size(), read.draft(), money));
    runFor(10);
    return unpick.show(read);
  }

  void runFor(int seconds) {
    unpick.cluster().timeline().runFor(Duration.ofSeconds(seconds));
  }

  Inspection operator(String name) {
    return unpick.cluster().inspector(Viewer.operator(name));
  }

  List<DecisionGroup> groups() {
    return operator("olga").decisionGroups(DecisionFilter.OPEN);
  }

  DecisionGroup onlyGroup() {
    assertThat(groups()).hasSize(1);
    return groups().getFirst();
  }

  void answer(String operator, DecisionGroup read, String choice) {
    operator(operator)
        .decide(DecisionOrder.ofGroup(choice, "Checked", read.id()).asSeen(read.seen()));
    runFor(10);
  }

  void answer(String choice) {
    answer("olga", onlyGroup(), choice);
  }
}
