package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Doubt;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A call of a fact that was acknowledged, and still waited when a repair reached it. */
final class ReinstatedFactTest {
  record Goods(String key) {}

  private final Table rate = Table.of("tariff", "rate");
  private final Field<Long> each = rate.integer("each");
  private final Table bin = Table.of("store", "bin");
  private final Field<Long> worth = bin.counter("worth");
  private final Endpoint<Goods> deliver = new Endpoint<>("van", "deliver", Goods.class, "key");
  private final Endpoint<Goods> receive = new Endpoint<>("store", "receive", Goods.class, "key");

  private void receive(Context context, Goods in) {
    context.row(bin, in.key()).upsert().add(worth, context.lookUp(rate, "tea").get(each));
  }

  /** A payment at a bot's rate, whose handler has yet to be deployed. */
  private final class Payment {
    record Sum(String key, long amount) {}

    final Endpoint<Sum> pay = new Endpoint<>("store", "pay", Sum.class, "key");
    final Service tariff = Service.named("tariff").tables(rate).build();
    final Service van = Service.named("van").handler(Handler.of(deliver, 1, this::send)).build();
    final TestCluster unpick =
        TestCluster.of(tariff, van, Service.named("store").tables(bin).build());

    Payment() {
      unpick.as("ann").insert(rate, "tea", Map.of("each", 3));
      unpick.as("bot").set(each, "tea", 999L);
      unpick.settleAfterEachWrite(false);
      unpick.as("till").call(deliver, new Goods("a"));
    }

    private void send(Context context, Goods in) {
      context.call("it", pay, new Sum(in.key(), context.lookUp(rate, "tea").get(each)));
    }

    void deployDuring(RepairView repair) {
      unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
      Handler<Sum> payment =
          Handler.of(pay, 1, (it, in) -> it.row(bin, in.key()).upsert().add(worth, in.amount()));
      unpick.deploy(
          tariff, van, Service.named("store").tables(bin).handler(payment.fact()).build());
      unpick.finish(repair);
    }

    void assertAsked() {
      assertThat(unpick.decisions())
          .extracting(it -> it.doubt().cause())
          .containsExactly(Doubt.Cause.FACT_CHANGED);
    }
  }

  @Test
  void oneWhoseInputARepairChangesIsRecordedAsSent_andAskedAbout() {
    var payment = new Payment();

    payment.deployDuring(payment.unpick.startRevoking("bot"));

    assertThat(payment.unpick.get(worth, "a")).isEqualTo(999);
    payment.assertAsked();
  }

  @Test
  void oneThatComesBackWithAnotherInputIsAskedAbout() {
    var payment = new Payment();
    payment.deployDuring(payment.unpick.startRevoking("till"));
    payment.unpick.revoke("bot");

    payment.unpick.reinstate("till");

    assertThat(payment.unpick.exists(bin, "a")).isFalse();
    payment.assertAsked();
  }

  @Test
  void soIsOneThatHadBeenGivenUpWhenItsHandlerComes() {
    var payment = new Payment();
    payment.unpick.cluster().timeline().runFor(Duration.ofSeconds(1));
    payment.unpick.cluster().timeline().jump(Duration.ofMinutes(16));
    payment.unpick.settle();
    assertThat(payment.unpick.decisions()).hasSize(1);

    payment.deployDuring(payment.unpick.revoke("bot"));
    payment.unpick.cluster().timeline().runFor(Duration.ofSeconds(10));

    assertThat(payment.unpick.exists(bin, "a")).isFalse();
    payment.assertAsked();
  }

  @Test
  void aReinstatementRecordsIt() {
    var unpick =
        TestCluster.of(
            Service.named("tariff").tables(rate).build(),
            Service.named("van")
                .handler(Handler.of(deliver, 1, (it, in) -> it.call("it", receive, in)))
                .build(),
            Service.named("store")
                .tables(bin)
                .handler(Handler.of(receive, 1, this::receive).fact())
                .build());
    Group tariff = unpick.cluster().partitionOf("tariff", "tea");
    unpick.as("ann").insert(rate, "tea", Map.of("each", 3));
    unpick.settleAfterEachWrite(false);
    tariff.stop(0);
    unpick.as("scanner").call(deliver, new Goods("a"));
    RepairView repair = unpick.startRevoking("scanner");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    tariff.start();
    unpick.finish(repair);

    unpick.reinstate("scanner");

    assertThat(unpick.exists(bin, "a")).isTrue();
  }
}
