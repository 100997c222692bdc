package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A message waits for the decisions that could flip a guard behind it. */
final class FlippingGuardsTest {
  record Pay(String customer) {}

  private final Endpoint<Pay> pay = new Endpoint<>("bank", "pay", Pay.class, "customer");

  @ParameterizedTest
  @CsvSource({"10, 0", "1, 1000"})
  void aGuardThatDecisionsFlipTogetherOrAfterARepairLeadsToOneCorrection(
      int clerks, long revokedPoints) {
    Table accounts = Table.of("bank", "account");
    Field<Long> rate = accounts.integer("rate");
    Field<Long> points = accounts.counter("points");
    var earn = new Endpoint<>("bank", "earn", Pay.class, "customer");
    EffectKind<Mail> mail =
        EffectKind.through("post", "mail", Mail.class)
            .correctedBy(_ -> new Mail("Correction", "Sorry"));
    TestCluster unpick =
        TestCluster.of(
            Service.named("bank")
                .tables(accounts)
                .effect(mail)
                .handler(
                    Handler.of(earn, 1, (on, in) -> on.row(accounts, in.customer).add(points, 10)))
                .handler(
                    Handler.of(
                        pay,
                        1,
                        (on, in) -> {
                          Row account = on.row(accounts, in.customer);
                          String tier = account.atLeast(points, 30) ? "Gold" : "Basic";
                          on.effect(
                              "it", mail, in.customer, new Mail(tier, "Rate " + account.get(rate)));
                        }))
                .build());
    unpick.as("owner").insert(accounts, "ann", Map.of("rate", 1, "points", 20));
    unpick.as("bot").set(rate, "ann", 9L);
    if (revokedPoints > 0) {
      unpick.as("bot").set(points, "ann", revokedPoints);
    }
    for (int i = 0; i < clerks; i++) {
      Actor clerk = unpick.as("clerk" + i);
      clerk.read(rate, "ann");
      clerk.call(earn, new Pay("ann"));
    }
    unpick.as("web").call(pay, new Pay("ann"));
    unpick.revoke("bot");

    unpick.decide(
        unpick.decisions().stream()
            .map(it -> new Ruling.Verdict(it.action(), Ruling.Choice.UNDO, "", 0))
            .toArray(Ruling.Verdict[]::new));

    assertThat(unpick.get(points, "ann")).isEqualTo(20);
    assertThat(unpick.receivers().sent(mail)).hasSize(2);
  }
}
