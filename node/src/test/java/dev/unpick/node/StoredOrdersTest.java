package dev.unpick.node;

import static dev.unpick.node.StoredDataWriter.Story.fields;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The orders that releases stored from format 2 on, as {@link StoredOrders} gave them, keep their
 * meaning. If this fails, mend the code: the folder and the expected values stand for users' disks.
 */
class StoredOrdersTest {
  private static final long FIRST_AMENDMENTS = 1;
  private static final long WITHHELD = 10;
  private static final long OPEN_PLAN = 11;
  private static final int SALES = 3;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "c61fad5d, 1712925000000000",
    "eb0069d9, 1712997000000000",
    "63cfa9c3, 1713060000000000",
    "44460707, 1713138700000000",
    "0.7.0, 1714608000000000"
  })
  void theyAreReadAndOutlastLaterRepairs(String release, long writtenUntil) throws Exception {
    var stored = new StoredFolder(release, writtenUntil);
    stored.unpack(folder);
    try (StoredCluster cluster = StoredOrders.open(folder)) {
      readsWhatWasStored(stored, cluster);
      assertThat(cluster.move(SALES)).isEqualTo(200);
      finishesWhatWasOpen(cluster);
      replaysPatchedAndRunActionsWithMendedCode(cluster);
      keepsAmendmentsAndReplacements(cluster);
      keepsTheCallsThatOnlyAReplayMade(cluster);
      assertThat(cluster.decisions()).isEmpty();
    }
  }

  private static void readsWhatWasStored(StoredFolder stored, StoredCluster cluster)
      throws Exception {
    cluster.awaitLabel("o5", "o5-250");
    cluster.awaitPlanned(OPEN_PLAN);
    assertThat(StoredFolder.rows(cluster.client.inspect())).isEqualTo(stored.expected("rows"));
    assertThat(stored.history(cluster.client.inspect())).isEqualTo(stored.expected("history"));
    assertThat(cluster.operator.show(WITHHELD).join().state())
        .isEqualTo(RepairView.State.NEEDS_APPROVAL);
    assertThat(cluster.carriedOut()).containsExactly("book o5-250");
  }

  private static void finishesWhatWasOpen(StoredCluster cluster) {
    cluster.operator.apply(WITHHELD, "Send it", null).join();
    cluster.awaitLabel("o3", "o3-110");
    cluster.applyAndSettle(cluster.operator.show(OPEN_PLAN).join());
    cluster.awaitLabel("o4", "o4-400");
    assertThat(cluster.carriedOut())
        .containsExactlyInAnyOrder(
            "book o5-250", "void o3-1100", "book o3-110", "void o4-4000", "book o4-400");
    assertThat(cluster.read("shop", "accounts", "ann", "owed").asLong())
        .isEqualTo(250 + 110 + 400 + 250);
  }

  private static void replaysPatchedAndRunActionsWithMendedCode(StoredCluster cluster) {
    assertThat(numbers(cluster, "fees", "ann", "fee", "stamped")).containsExactly(30L, 300L);
    cluster.awaitSettled(cluster.revoke("rate-bot", true));
    assertThat(numbers(cluster, "fees", "ann", "fee", "stamped")).containsExactly(20L, 200L);
  }

  private static void keepsAmendmentsAndReplacements(StoredCluster cluster) {
    StoredOrders.amend(
        cluster,
        Amendment.replace(
            StoredOrders.find(cluster, "$edit", "cake"), fields("{\"fields\": {\"price\": 5}}")),
        Amendment.replace(
            StoredOrders.find(cluster, "$edit", "tea"),
            fields("{\"fields\": {\"price\": 3, \"stock\": 20}}")));
    cluster.awaitLabel("o1", "o1-500");
    cluster.awaitLabel("o2", "o2-300");
    assertThat(numbers(cluster, "lines", "bob/o1", "cents")).containsExactly(300L);
    assertThat(cluster.read("sales", "orders", "o2", "note").asText()).isEqualTo("cheap");
    // The take of 8 stays refused. Those of 2 and 4 were amended to 1 and undone.
    assertThat(numbers(cluster, "items", "tea", "stock")).containsExactly(20L - 3 - 1);

    var reopened = cluster.client.inspect().reopen(FIRST_AMENDMENTS, "They were right");
    cluster.awaitSettled(requireNonNull(reopened.repair()));
    assertThat(numbers(cluster, "items", "tea", "stock")).containsExactly(20L - 3 - 2 - 4);
  }

  /** The raffle's partition issues every second number, from 2, so 35 tickets sum to 35 * 36. */
  private static void keepsTheCallsThatOnlyAReplayMade(StoredCluster cluster) {
    cluster.awaitSettled(cluster.operator.reinstate("raffle-bot", "No harm", true).join().id());
    assertThat(numbers(cluster, "raffles", "may", "drawn", "ticketSum")).containsExactly(0L, 0L);
    cluster.awaitSettled(cluster.revoke("raffle-bot", true));
    assertThat(numbers(cluster, "raffles", "may", "drawn", "ticketSum"))
        .containsExactly(35L, 1260L);
  }

  private static Stream<Long> numbers(
      StoredCluster cluster, String table, String key, String... fields) {
    return Stream.of(fields).map(field -> cluster.read("shop", table, key, field).asLong());
  }
}
