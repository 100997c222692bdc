package dev.unpick.testkit.orders;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Write;
import dev.unpick.model.view.Amendment;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A run differs from the one before it only by an insert, which has no effect for now. */
final class HiddenInsertTest {
  record Key(String key) {}

  private final Table items = Table.of("shop", "item");
  private final Field<Long> price = items.integer("price");
  private final Table marks = Table.of("shop", "mark");
  private final Endpoint<Key> mark = new Endpoint<>("shop", "mark", Key.class, "key");
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .tables(items, marks)
              .handler(Handler.of(mark, 1, (it, in) -> it.row(marks, in.key()).upsert()))
              .build());

  @Test
  void aReopenedAmendmentLeavesNoTraceInAKeptRun() {
    assertThat(keptWrites(true)).hasSize(1).isEqualTo(new HiddenInsertTest().keptWrites(false));
  }

  private List<Write> keptWrites(boolean withMistake) {
    unpick.as("owner").insert(items, "tea", Map.of("price", 1));
    unpick.as("bot").set(price, "tea", 2L);
    unpick.as("first").call(mark, new Key("tea"));
    unpick.as("cleaner").delete(marks, "tea");
    ActionId second = unpick.as("second").call(mark, new Key("tea")).action();
    Actor clerk = unpick.as("clerk");
    clerk.read(price, "tea");
    ActionId asked = clerk.call(mark, new Key("tea")).action();
    RepairView mistake = withMistake ? unpick.amend(Amendment.undo(second)) : null;
    unpick.revoke("bot");
    unpick.revoke("cleaner");
    if (mistake != null) {
      unpick.cluster().inspector(Viewer.operator("operator")).reopen(mistake.id(), "a test");
    }
    unpick.settle();

    unpick.revoke("first", "second");

    assertThat(unpick.decisions()).hasSize(1);
    return requireNonNull(unpick.revised().get(asked)).current().writes();
  }
}
