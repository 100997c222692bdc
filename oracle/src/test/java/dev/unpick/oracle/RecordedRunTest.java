package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An action that has its recorded input and reads again stands as recorded. */
final class RecordedRunTest {
  record Sale(String key) {}

  private static final Table ITEM = Table.of("shop", "item");
  private static final Field<Long> COUNT = ITEM.integer("count");
  private static final Field<Long> SHARE = ITEM.integer("share");
  private static final Endpoint<Sale> SPLIT = new Endpoint<>("shop", "split", Sale.class, "key");

  private static Service splitting(long whole) {
    return Service.named("shop")
        .tables(ITEM)
        .handler(Handler.of(SPLIT, 1, (on, in) -> split(on, in, whole)))
        .build();
  }

  private static void split(Context context, Sale in, long whole) {
    var item = context.row(ITEM, in.key);
    item.set(SHARE, whole / item.get(COUNT));
  }

  @Test
  void itIsCheckedWithItsOwnCode_thoughADecisionHasRunItWithLaterCode() {
    var unpick = TestCluster.of(splitting(100));
    unpick.as("ann").insert(ITEM, "tea", Map.of("count", 0));
    unpick.as("bot").set(COUNT, "tea", 4L);
    ActionId split = unpick.as("ann").call(SPLIT, new Sale("tea")).action();
    unpick.revoke("bot");
    unpick.deploy(splitting(200));
    long today = unpick.as("ann").insert(ITEM, "tea/later", Map.of()).action().position().clock();
    unpick.decide(Ruling.Verdict.run(split, today));

    unpick.reinstate("bot");

    assertThat(unpick.get(SHARE, "tea")).isEqualTo(25);
    var stores = unpick.cluster().partitions().stream().map(Group::store).toList();
    assertThat(
            Oracle.of(unpick.cluster().catalog(), stores, unpick.repairs())
                .thoroughly()
                .check()
                .examples())
        .isEmpty();
  }
}
