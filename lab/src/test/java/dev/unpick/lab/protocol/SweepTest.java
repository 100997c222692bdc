package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.lab.protocol.Depot.At;
import dev.unpick.model.Catalog;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What only expired history needed goes with it. The oracle cannot judge such a store. */
final class SweepTest {
  private final Depot depot = new Depot("north", new HashMap<>());
  private final TestCluster unpick =
      TestCluster.of(new Catalog().add(depot.service(), 1), Settings.defaults("test"));
  private final Actor ann = unpick.as("ann");

  private List<Store.Entry> stored(int space, char from, char to) {
    Store store = unpick.cluster().group(1).store();
    return store.scan(space, new byte[] {(byte) from}, new byte[] {(byte) to}, 1000);
  }

  private void passDays(int days) {
    unpick.advance(Duration.ofDays(days));
    ann.set(depot.value, "a", 1L);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
  }

  @Test
  void aTombstoneLastsAsLongAsARepairCanReachItsRow() {
    ann.insert(depot.bin, "a", Map.of("value", 1));
    for (int i = 0; i < 40; i++) {
      ann.insert(depot.parcel, "a/" + i, Map.of());
      ann.delete(depot.parcel, "a/" + i);
    }
    ann.insert(depot.parcel, "a/late", Map.of());
    passDays(20);
    unpick.as("bot").insert(depot.parcel, "a/stray", Map.of());
    ann.call(depot.countParcels, new At("a"));
    ann.delete(depot.parcel, "a/late");
    assertThat(stored(Spaces.TOMBSTONES, '\0', 'z')).hasSize(41);

    passDays(20);

    assertThat(stored(Spaces.TOMBSTONES, '\0', 'z')).hasSize(1);
    unpick.revoke("bot");
    assertThat(unpick.get(depot.copy, "a")).isEqualTo(1);
  }

  @Test
  void whatAReplayIndexedLastsAsLongAsItsAction() {
    ann.insert(depot.bin, "a", Map.of("value", 1));
    indexReplays("old", 100);
    passDays(20);
    indexReplays("new", 1);

    passDays(20);
    assertThat(stored(Spaces.POSTINGS, 'p', 'q')).isNotEmpty();
    unpick.reinstate("new");
    passDays(40);

    assertThat(stored(Spaces.POSTINGS, 'p', 'q')).isEmpty();
    assertThat(stored(Spaces.POSTINGS, 'a', 'b')).isEmpty();
  }

  @Test
  void aRowsReadersAreKeptAsLongAsARepairCanReachTheirReads() {
    ann.insert(depot.bin, "a", Map.of("value", 1));
    ann.call(depot.fetch, new Depot.Via("a", "north"));
    passDays(28);
    unpick.as("bot").set(depot.value, "a", 9L);
    ann.call(depot.fetch, new Depot.Via("a", "north"));

    passDays(28);
    unpick.revoke("bot");
    assertThat(unpick.get(depot.copy, "a")).isEqualTo(1);

    passDays(50);
    assertThat(stored(Spaces.READERS, '\0', 'z')).isEmpty();
  }

  /** Each of these requests writes a cell only in its replay. */
  private void indexReplays(String bot, int requests) {
    unpick.as(bot).set(depot.value, "a", 0L);
    for (int i = 0; i < requests; i++) {
      ann.call(depot.fetchIfPositive, new Depot.Via("a", "north"));
    }
    unpick.revoke(bot);
  }
}
