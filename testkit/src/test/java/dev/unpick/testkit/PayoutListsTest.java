package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Money;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A payload that changes in more than its amount counts in full, also inside a list. */
final class PayoutListsTest {
  record Line(String account, long cents) {}

  record Payout(List<Line> lines) {}

  @ParameterizedTest
  @CsvSource({"supplier, 0.01", "other, 2000.01"})
  void anotherAccountCountsInFull(String account, BigDecimal gross) {
    Table invoices = Table.of("bank", "invoice");
    Field<String> payee = invoices.text("payee");
    Field<Long> cents = invoices.integer("cents");
    var pay = new Endpoint<>("bank", "pay", Line.class, "account");
    EffectKind<Payout> payout =
        EffectKind.through("provider", "payout", Payout.class)
            .voidable()
            .worth(it -> new Money("EUR", it.lines.getFirst().cents));
    TestCluster unpick =
        TestCluster.of(
            Service.named("bank")
                .tables(invoices)
                .effect(payout)
                .handler(
                    Handler.of(
                        pay,
                        1,
                        (on, in) -> {
                          Row invoice = on.row(invoices, in.account);
                          on.effect(
                              "it",
                              payout,
                              in.account,
                              new Payout(
                                  List.of(new Line(invoice.get(payee), invoice.get(cents)))));
                        }))
                .build());
    unpick.as("owner").insert(invoices, "i", Map.of("payee", "supplier", "cents", 100_000));
    unpick.as("bot").upsert(invoices, "i", Map.of("payee", account, "cents", 100_001));
    unpick.as("web").call(pay, new Line("i", 0));

    assertThat(unpick.plan("bot").money().get("EUR").gross()).isEqualByComparingTo(gross);
  }
}
