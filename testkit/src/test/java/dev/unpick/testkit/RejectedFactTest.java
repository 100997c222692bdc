package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.history.Doubt;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A call of a fact that was rejected, and that the right values reject too. */
final class RejectedFactTest {
  record Goods(String key, long count) {}

  private final Table bin = Table.of("store", "bin");
  private final Field<Long> room = bin.integer("room");
  private final Endpoint<Goods> deliver = new Endpoint<>("van", "deliver", Goods.class, "key");
  private final Endpoint<Goods> receive = new Endpoint<>("store", "receive", Goods.class, "key");

  private final Handler<Goods> receiver =
      Handler.of(
          receive,
          1,
          (it, in) -> {
            if (in.count() > it.row(bin, in.key()).get(room)) {
              throw new Rejection("Too many");
            }
          });
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("van")
              .handler(Handler.of(deliver, 1, (it, in) -> it.call("it", receive, in)))
              .build(),
          Service.named("store").tables(bin).handler(receiver.fact()).build());

  @Test
  void nobodyIsAsked() {
    unpick.as("ann").insert(bin, "a", Map.of("room", 5));
    unpick.as("bot").set(room, "a", 6L);
    unpick.as("ann").call(deliver, new Goods("a", 50));

    unpick.revoke("bot");

    assertThat(unpick.decisions()).isEmpty();
  }

  @Test
  void butSomebodyIsOnceALaterRepairWouldLetItSucceed() {
    unpick.as("ann").insert(bin, "a", Map.of("room", 100));
    unpick.as("other").set(room, "a", 5L);
    unpick.as("bot").set(room, "a", 6L);
    unpick.as("ann").call(deliver, new Goods("a", 50));
    unpick.revoke("bot");

    unpick.revoke("other");

    assertThat(unpick.decisions())
        .extracting(decision -> decision.doubt().cause())
        .containsExactly(Doubt.Cause.FACT_CHANGED);
  }
}
