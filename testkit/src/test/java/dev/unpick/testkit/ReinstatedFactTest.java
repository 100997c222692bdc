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

  @Test
  void oneWhoseInputARepairChangesIsRecordedAsSent_andAskedAbout() {
    record Sum(String key, long amount) {}
    var pay = new Endpoint<>("store", "pay", Sum.class, "key");
    Service tariff = Service.named("tariff").tables(rate).build();
    Service van =
        Service.named("van")
            .handler(
                Handler.of(
                    deliver,
                    1,
                    (it, in) ->
                        it.call("it", pay, new Sum(in.key(), it.lookUp(rate, "tea").get(each)))))
            .build();
    Handler<Sum> payment =
        Handler.of(pay, 1, (it, in) -> it.row(bin, in.key()).upsert().add(worth, in.amount()));
    var unpick = TestCluster.of(tariff, van, Service.named("store").tables(bin).build());
    unpick.as("ann").insert(rate, "tea", Map.of("each", 3));
    unpick.as("bot").set(each, "tea", 999L);
    unpick.settleAfterEachWrite(false);
    unpick.as("scanner").call(deliver, new Goods("a"));
    RepairView repair = unpick.startRevoking("bot");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    unpick.deploy(tariff, van, Service.named("store").tables(bin).handler(payment.fact()).build());
    unpick.finish(repair);

    assertThat(unpick.get(worth, "a")).isEqualTo(999);
    assertThat(unpick.decisions())
        .extracting(it -> it.doubt().cause())
        .containsExactly(Doubt.Cause.FACT_CHANGED);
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
