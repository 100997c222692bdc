package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Orders about a label, and about many names at once. */
final class FleetTest {
  private final Table product = Table.of("shop", "product");
  private final Field<Long> price = product.integer("price");
  private final TestCluster unpick = TestCluster.of(Service.named("shop").tables(product).build());

  @Test
  void aLabelCoversItsWorkByEveryAgent_andTheirOtherWorkStands() {
    insert("a7", "a", "model=v7");
    insert("b7", "b", "model=v7", "prompt=1");
    insert("a6", "a", "model=v6");

    unpick.revoke("model=v7");

    assertThat(existing("a7", "b7", "a6")).containsExactly("a6");
    assertThatThrownBy(() -> insert("c7", "c", "model=v7"))
        .hasMessageContaining("c, or one of its labels (model=v7), is revoked");
    insert("b8", "b", "model=v8", "prompt=1");
    unpick.reinstate("model=v7");
    assertThat(existing("a7", "b7", "a6", "b8", "c7")).containsExactly("a7", "b7", "a6", "b8");
  }

  @Test
  void oneRepairUnblocksAllThatAreBlocked_andARepeatIsTheSame() {
    insert("a", "a");
    unpick.revoke("a", "b", "c");
    unpick.unblock("c");

    RepairView repair =
        unpick.finish(unpick.order(new Control.Unblock(unpick.author(), List.of("a", "b", "c"))));

    assertThat(repair.rulings())
        .extracting(it -> ((Ruling.Unblock) it).principal())
        .containsExactly("a", "b");
    assertThat(unpick.order(new Control.Unblock(unpick.author(), List.of("c", "b", "a"))).id())
        .isEqualTo(repair.id());
    insert("a2", "a");
    insert("b2", "b");
    assertThat(existing("a", "a2", "b2")).containsExactly("a2", "b2");
  }

  @Test
  void aPlanToReinstateSeveralIsDiscardedIfAnyIsRevokedAgain() {
    insert("a", "a");
    insert("b", "b");
    unpick.revoke("a", "b");
    RepairView plan =
        unpick.order(new Control.Reinstate(unpick.author(), List.of("a", "b"), false));

    unpick.revoke("b");

    assertThat(unpick.show(plan).state()).isEqualTo(RepairView.State.DISCARDED);
    unpick.finish(unpick.order(new Control.Reinstate(unpick.author(), List.of("a", "b"), true)));
    assertThat(existing("a", "b")).containsExactly("a", "b");
  }

  private void insert(String key, String agent, String... labels) {
    unpick.as(agent, labels).insert(product, key, Map.of(price.name(), 1));
  }

  private Stream<String> existing(String... keys) {
    return Stream.of(keys).filter(key -> unpick.exists(product, key));
  }
}
