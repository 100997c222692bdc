package dev.unpick.testkit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ManyEpochsTest extends SlowRepair {
  private void skipTo(long epoch) {
    cluster.coordinator().stop(0);
    Store store = cluster.coordinator().store();
    byte[] key = {Tables.Meta.COORDINATOR_STATE};
    Codec<ObjectNode> codec = Codec.json(ObjectNode.class);
    ObjectNode state = codec.decode(requireNonNull(store.get(Spaces.META, key)));
    var put = new Batch.Put(Spaces.META, key, codec.encode(state.put("lastEpoch", epoch)));
    long last = store.lastBatch();
    store.apply(new Batch(last + 1, last, List.of(put), List.of(), List.of(), 0));
    cluster.coordinator().start();
  }

  @Test
  void repairsGoOnPastABillionEpochs() {
    unpick.as("bot").set(PRICE, "tea", 100L);
    unpick.as("ann").call(BUY, new In("tea", 0));
    unpick.revoke("bot");
    skipTo((1 << 30) - 5000);

    for (int round = 0; round < 3; round++) {
      unpick.reinstate("bot");
      assertThat(unpick.get(OWED, "tea")).isEqualTo(300);
      unpick.revoke("bot");
      assertThat(unpick.get(OWED, "tea")).isEqualTo(6);
    }
  }
}
