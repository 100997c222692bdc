package dev.unpick.testkit;

import static dev.unpick.model.api.RepairView.State.DONE;
import static dev.unpick.model.api.RepairView.State.PLANNED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The known issues of approvals and outside effects. */
final class OpenEffectBugsTest {
  record Pay(String customer) {}

  private final Endpoint<Pay> pay = new Endpoint<>("bank", "pay", Pay.class, "customer");
  private final EffectKind<Pay> payment =
      EffectKind.through("provider", "payment", Pay.class).deduplicatedFor(Duration.ofDays(1));

  @Test
  void anApprovalThatComesBeforeTheDraftHasADefaultLimit() {
    RepairView repair = new Purchases().unpick.revoke("bot");

    KnownBug.stillBreaks(() -> assertThat(repair.outsideLimit()).isNotNull());
  }

  @Test
  void trafficWhileAPlanHasNoDraftVoidsNoApproval() {
    var shop = new Purchases(new ApprovalPolicy(null, 0L, null));
    TestCluster unpick = shop.unpick;
    shop.item("tea", "EUR", 100);
    unpick.as("bot").set(shop.price, "tea", 200L);
    shop.buy("ann", "tea", "charge");
    RepairView plan = shop.apply("ann", unpick.plan("bot"), null, null);
    unpick.settleAfterEachWrite(false);
    RepairView other = unpick.plan("idle");
    unpick.order(new Control.Apply(unpick.author(), other.id(), null));
    shop.buy("bob", "tea", "charge");
    unpick.await(other, DONE);

    RepairView seconded = shop.apply("bob", unpick.await(plan, PLANNED), null, null);

    KnownBug.stillBreaks(() -> assertThat(seconded.state()).isEqualTo(DONE));
  }

  @Test
  void anApprovalCoversNoOtherValuesThanItsPlanShowed() {
    var shop = new Purchases();
    TestCluster unpick = shop.unpick;
    shop.item("tea", "EUR", 100);
    unpick.as("clerk").set(shop.price, "tea", 150L);
    unpick.as("bot").set(shop.price, "tea", 200L);
    RepairView read = unpick.plan("bot");
    unpick.revoke("clerk");

    RepairView.Draft now = unpick.await(read, PLANNED).draft();

    KnownBug.stillBreaks(() -> assertThat(now.hasOutgrown(read.draft())).isTrue());
  }

  @Test
  void decisionsThatFlipAGuardTogetherLeadToOneCorrection() {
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
    for (int i = 0; i < 10; i++) {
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
    assertThat(unpick.receivers().sent(mail)).hasSizeGreaterThan(1);
    KnownBug.stillBreaks(() -> assertThat(unpick.receivers().sent(mail)).hasSize(2));
  }

  @Test
  void aClockThatStoodStillInAnOutageDoublesNoPayment() {
    TestCluster unpick = payWithNoAnswer();

    unpick.cluster().groups().forEach(group -> group.stop(0));
    unpick.cluster().timeline().jump(Duration.ofDays(2));
    unpick.cluster().groups().forEach(group -> group.skew(Duration.ofDays(-2)));
    unpick.cluster().groups().forEach(Group::start);
    unpick.cluster().timeline().runFor(Duration.ofMinutes(2));

    KnownBug.stillBreaks(() -> assertThat(unpick.receivers().sent(payment)).hasSize(1));
  }

  @Test
  void norDoesAnUntrueAnswerThatItWasLost() {
    TestCluster unpick = payWithNoAnswer();
    unpick.cluster().timeline().jump(Duration.ofHours(2));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    var operator = unpick.cluster().inspector(Viewer.operator("olga"));

    String group = operator.decisionGroups(DecisionFilter.OPEN).getFirst().id();
    operator.decide(DecisionOrder.ofGroup("lost", "A guess", group));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    KnownBug.stillBreaks(() -> assertThat(unpick.receivers().sent(payment)).hasSize(1));
  }

  private TestCluster payWithNoAnswer() {
    TestCluster unpick =
        TestCluster.of(
            Service.named("bank")
                .effect(payment)
                .handler(Handler.of(pay, 1, (on, in) -> on.effect("it", payment, in.customer, in)))
                .build());
    unpick
        .cluster()
        .setReceiver(
            attempt -> {
              unpick.receivers().attempt(attempt);
              return Outcome.unknown("No answer");
            });
    unpick.as("web").call(pay, new Pay("ann"));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(30));
    assertThat(unpick.receivers().sent(payment)).hasSize(1);
    return unpick;
  }
}
