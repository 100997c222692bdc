package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Outcome;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Money;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One request makes up a difference only where that leaves all as a reversal and a new one do. */
final class AdjustmentsTest {
  record Sale(String item) {}

  record Payment(long account, String bank, long cents, long tax) {}

  record Paid(String item, long cents) {}

  private static final Payment RIGHT = new Payment(7, "north", 500, 50);

  private final Table items = Table.of("shop", "item");
  private final Field<Long> account = items.integer("account");
  private final Field<String> bank = items.text("bank");
  private final Field<Long> price = items.integer("price");
  private final Field<Long> paid = items.counter("paid");
  private final Endpoint<Sale> sell = new Endpoint<>("shop", "sell", Sale.class, "item");
  private final Endpoint<Paid> note = new Endpoint<>("shop", "note", Paid.class, "item");
  private final EffectKind<Payment> pay =
      EffectKind.through("bank", "pay", Payment.class)
          .reversedBy(it -> new Payment(it.account, it.bank, -it.cents, -it.tax))
          .adjustedBy(
              (sent, right) ->
                  new Payment(
                      right.account, right.bank, right.cents - sent.cents, right.tax - sent.tax));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWentToAnotherAccountIsReversed(boolean hasWorth) {
    TestCluster unpick = repaired(hasWorth, Map.of("account", 8));

    assertThat(unpick.receivers().sent(pay))
        .containsExactly(
            new Payment(8, "north", 500, 50), new Payment(8, "north", -500, -50), RIGHT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsAnotherSumToAnotherBank(boolean hasWorth) {
    TestCluster unpick = repaired(hasWorth, Map.of("bank", "south", "price", 900));

    assertThat(cents(unpick)).containsExactly(900L, -900L, 500L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void severalAmountsAreAdjustedTogether(boolean hasWorth) {
    assertThat(cents(repaired(hasWorth, Map.of("price", 900)))).containsExactly(900L, -400L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResultHandlerGetsTheAnswerAboutTheWholeSum(boolean hasWorth) {
    pay.onResult(note);

    TestCluster unpick = repaired(hasWorth, Map.of("price", 900));

    assertThat(unpick.get(paid, "tea")).isEqualTo(500);
  }

  @Test
  void aWrongRateThatTheDifferenceOnlyPassesOnIsReversed() {
    pay.worth(it -> new Money("EUR", it.cents * it.account));

    assertThat(cents(repaired(false, Map.of("account", 8)))).containsExactly(500L, -500L, 500L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneWhoseKindRefusesADifferenceOfNothing(boolean givesNull) {
    pay.adjustedBy(
        (sent, right) -> {
          if (sent.cents != right.cents) {
            return new Payment(right.account, right.bank, right.cents - sent.cents, 0);
          } else if (givesNull) {
            return Map.<String, Payment>of().get("none");
          }
          throw new IllegalArgumentException("No cents");
        });

    assertThat(cents(repaired(false, Map.of("account", 8)))).containsExactly(500L, -500L, 500L);
  }

  private List<Long> cents(TestCluster unpick) {
    return unpick.receivers().sent(pay).stream().map(Payment::cents).toList();
  }

  private TestCluster repaired(boolean hasWorth, Map<String, Object> spoilt) {
    if (hasWorth) {
      pay.worth(it -> new Money("EUR", it.cents));
    }
    Handler<Sale> seller =
        Handler.of(
            sell,
            1,
            (on, in) -> {
              Row it = on.row(items, in.item);
              long cents = it.get(price);
              on.effect(
                  "it", pay, "sale", new Payment(it.get(account), it.get(bank), cents, cents / 10));
            });
    var unpick =
        TestCluster.of(
            Service.named("shop")
                .tables(items)
                .effect(pay)
                .handler(seller)
                .handler(
                    Handler.of(note, 1, (on, in) -> on.row(items, in.item).add(paid, in.cents)))
                .build());
    unpick.receivers().behave(pay, attempt -> Outcome.done(attempt.payload()));
    unpick.as("owner").insert(items, "tea", Map.of("account", 7, "bank", "north", "price", 500));
    unpick.as("bot").upsert(items, "tea", spoilt);
    unpick.as("till").call(sell, new Sale("tea"));
    unpick.revoke("bot");
    unpick.settle();
    return unpick;
  }
}
