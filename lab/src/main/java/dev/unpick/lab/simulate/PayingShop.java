package dev.unpick.lab.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.inspect.Inspection;
import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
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
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The application of a {@link PaymentStory}. A sale pays what its item says, by one kind. */
final class PayingShop {
  static final String LABEL = "label";
  static final List<String> KINDS = List.of("cash", "transfer", "charge", "charge", "hold", LABEL);

  /** The fee for a sale's label has that sale's number, negated. */
  record Payment(int sale, String payee, String currency, long cents) {
    Payment opposite() {
      return new Payment(sale, payee, currency, -cents);
    }

    Payment fee() {
      return new Payment(-sale, "carrier", "EUR", 3 * cents);
    }

    String account() {
      return sale + " " + payee + " " + currency;
    }

    BigDecimal gross() {
      return BigDecimal.valueOf(Math.abs(cents), currency.equals("JPY") ? 0 : 2);
    }

    static @Nullable Payment of(@Nullable JsonNode shown) {
      return shown == null ? null : Json.read(Json.write(shown), Payment.class);
    }

    /** What a change moves. Sums cancel only within one account. */
    static List<Payment> between(@Nullable Payment from, @Nullable Payment to) {
      return from != null && to != null && from.account().equals(to.account())
          ? List.of(to.less(from))
          : Stream.concat(Stream.ofNullable(from), Stream.ofNullable(to)).toList();
    }

    Payment less(Payment other) {
      return new Payment(sale, payee, currency, cents - other.cents);
    }
  }

  record Buy(String customer, int sale, String item, String kind) {}

  record Pay(String customer, String kind, Payment payment) {}

  record Booked(String customer, Payment fee) {}

  record Left(String customer, String id, @Nullable Payment sent, @Nullable Payment right) {}

  final Table items = Table.of("shop", "item");
  private final Field<Long> cents = items.integer("cents");
  private final Field<String> payee = items.text("payee");
  private final Field<String> currency = items.text("currency");
  final Endpoint<Buy> buy = new Endpoint<>("shop", "buy", Buy.class, "customer");
  private final Table debts = Table.of("bank", "debt");
  private final Field<String> news = debts.text("news");
  private final Endpoint<Pay> pay = new Endpoint<>("bank", "pay", Pay.class, "customer");
  private final Endpoint<Booked> booked =
      new Endpoint<>("bank", "booked", Booked.class, "customer");
  private final Endpoint<Left> left = new Endpoint<>("bank", "left", Left.class, "customer");

  Catalog catalog(boolean deduplicates) {
    Function<String, EffectKind<Payment>> kind =
        name -> {
          EffectKind<Payment> plain =
              EffectKind.through("provider", name, Payment.class)
                  .worth(it -> new Money(it.currency, it.cents))
                  .sentEvenIfLate()
                  .onLeft(left);
          return deduplicates ? plain.deduplicatedFor(Duration.ofDays(1)) : plain;
        };
    EffectKind<Payment> transfer = kind.apply("transfer").reversedBy(Payment::opposite);
    List<EffectKind<Payment>> kinds =
        List.of(
            transfer,
            kind.apply("cash"),
            kind.apply("charge")
                .reversedBy(Payment::opposite)
                .adjustedBy((sent, right) -> right.less(sent)),
            kind.apply("hold").voidable(),
            kind.apply(LABEL).voidable().onResult(booked));
    Service.Builder bank =
        Service.named("bank")
            .tables(debts)
            .handler(
                Handler.of(
                    left,
                    1,
                    (on, in) ->
                        on.row(debts, in.customer + "/" + Long.toHexString(Hashes.of(0, in.id)))
                            .upsert()
                            .set(news, Json.write(in))))
            .handler(Handler.of(booked, 1, (on, in) -> send(on, transfer, in.fee)))
            .handler(
                Handler.of(
                    pay,
                    1,
                    (on, in) ->
                        kinds.stream()
                            .filter(it -> it.name().equals(in.kind))
                            .forEach(it -> send(on, it, in.payment))));
    kinds.forEach(bank::effect);
    return new Catalog()
        .add(Service.named("shop").tables(items).handler(Handler.of(buy, 1, this::sell)).build(), 1)
        .add(bank.build(), 2);
  }

  private void sell(Context on, Buy in) {
    var item = on.lookUp(items, in.item);
    var payment = new Payment(in.sale, item.get(payee), item.get(currency), item.get(cents));
    if (payment.cents != 0) {
      on.call("pay", pay, new Pay(in.customer, in.kind, payment));
    }
  }

  private static void send(Context on, EffectKind<Payment> kind, Payment payment) {
    on.effect("it", kind, payment.payee + payment.sale, payment);
  }

  static int saleOf(String reference) {
    return Integer.parseInt(reference.replaceFirst("[a-z]+", ""));
  }

  /** What {@code onLeft} was last told of each effect. */
  List<Left> debts(Inspection inspector) {
    return Page.all(paging -> inspector.exportRows("bank", "debt", paging)).stream()
        .map(
            row ->
                Json.read(
                    Objects.requireNonNull(row.fields()).path(news.name()).asText(), Left.class))
        .toList();
  }
}
