package dev.unpick.testkit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Settings;
import dev.unpick.core.books.BookMessage;
import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Directive;
import dev.unpick.core.control.Directive.Drive;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator's work follows the nodes and the damage, and not the partitions. */
final class ManyNodesTest {
  private static final Table PRICES = Table.of("shop", "prices");
  private static final Field<Long> PRICE = PRICES.integer("price");
  private static final Table ORDERS = Table.of("shop", "orders");
  private static final Field<Long> PAID = ORDERS.integer("paid");

  record Order(String id) {}

  private static final Endpoint<Order> BUY = new Endpoint<>("shop", "buy", Order.class, "id");

  private static final class Shop {
    final TestCluster unpick;
    final MemoryCluster cluster;
    final MemoryNodes nodes;
    final Set<Group> damaged = new HashSet<>();
    final long since;

    Shop(int partitions, int nodeCount, int orders) {
      Handler<Order> buy =
          Handler.of(
                  BUY,
                  1,
                  (it, order) ->
                      it.row(ORDERS, order.id)
                          .insert()
                          .set(PAID, it.lookUp(PRICES, "tea").get(PRICE)))
              .writes(ORDERS);
      Service shop = Service.named("shop").tables(PRICES, ORDERS).handler(buy).build();
      unpick = TestCluster.of(new Catalog().add(shop, partitions), Settings.defaults("test"));
      cluster = unpick.cluster();
      cluster.setConditions(
          new Conditions() {
            @Override
            public long tickDelay(int group) {
              return group == Catalog.COORDINATOR ? 10_000 : 100_000;
            }
          });
      nodes = cluster.network().useNodes(nodeCount);
      unpick.settleAfterEachWrite(false);
      unpick.as("clerk").upsert(PRICES, "tea", Map.of("price", 300));
      since = cluster.timeline().now();
      unpick.as("bot").upsert(PRICES, "tea", Map.of("price", 1));
      damaged.add(cluster.partitionOf("shop", "tea"));
      for (int order = 0; order < orders; order++) {
        unpick.as("ann").call(BUY, new Order("o" + order));
        damaged.add(cluster.partitionOf("shop", "o" + order));
      }
      runFor(600);
    }

    RepairView revoke(boolean apply) {
      var range = List.of(new Ruling.Revoke("bot", since, Long.MAX_VALUE));
      return unpick.order(new Control.Revoke(unpick.author(), range, apply));
    }

    RepairView revokeWithoutAsking() {
      var all = List.of(new Ruling.Revoke("bot", 0, Long.MAX_VALUE));
      return unpick.order(new Control.Revoke(unpick.author(), all, true).after(Map.of()));
    }

    void repair() {
      RepairView repair = revoke(true);
      runFor(600);
      assertThat(unpick.show(repair).settled()).isTrue();
    }

    void runFor(long millis) {
      cluster.timeline().runFor(Duration.ofMillis(millis));
    }

    /** Counts from now on. */
    Counts count() {
      var counts = new Counts(cluster.network().coordinatorsMessages());
      int[] entries = new int[cluster.groups().size()];
      cluster.onCommit(
          (group, batch) -> {
            if (group == Catalog.COORDINATOR) {
              return;
            }
            if (batch.puts().stream().anyMatch(it -> it.space() == Spaces.KEPT_PAGES)) {
              counts.keepers.add(group);
            }
            if (!damaged.contains(cluster.group(group)) && !counts.keepers.contains(group)) {
              counts.mostEntries = Math.max(counts.mostEntries, ++entries[group]);
              counts.bystandersBytes +=
                  batch.puts().stream()
                      .mapToLong(it -> it.value() == null ? 0 : it.value().length)
                      .sum();
            }
          });
      cluster.network().setTap(counts::sent);
      return counts;
    }

    final class Counts {
      final long messagesBefore;
      final Set<Integer> keepers = new HashSet<>();
      long pagesBytes;
      long reportsAndDirectives;
      long bytes;
      int mostEntries;
      long bystandersBytes;

      Counts(long messagesBefore) {
        this.messagesBefore = messagesBefore;
      }

      void sent(int from, int to, byte[] message) {
        if (from == Catalog.COORDINATOR || to == Catalog.COORDINATOR) {
          bytes += message.length;
          for (Frame frame : Envelope.CODEC.decode(message).frames()) {
            reportsAndDirectives += frame instanceof Frame.Control ? 1 : 0;
            if (frame instanceof Frame.Books(BookMessage.Keep keep)) {
              long size = keep.sheets().stream().mapToLong(it -> it.bytes().length).sum();
              bytes -= size;
              pagesBytes += size;
            }
          }
        }
      }

      long messages() {
        return cluster.network().coordinatorsMessages() - messagesBefore;
      }
    }
  }

  @Test
  void withTenThousandPartitionsOnAHundredNodes() {
    int partitions = 10_000;
    int nodes = 100;
    var shop = new Shop(partitions, nodes, 24);

    Shop.Counts idle = shop.count();
    shop.runFor(1000);
    assertThat(idle.messages()).isBetween(4L * nodes, 6L * nodes);
    assertThat(idle.reportsAndDirectives).isZero();

    Shop.Counts repair = shop.count();
    shop.repair();
    assertThat(repair.messages()).isLessThan(20L * nodes + 20L * shop.damaged.size());
    assertThat(repair.reportsAndDirectives).isLessThan(9L * partitions);
    assertThat(repair.bytes).isLessThan(2500L * partitions);
    assertThat(repair.pagesBytes).isLessThan(200L * partitions);
    assertThat(repair.keepers).hasSize(3);
    assertThat(repair.mostEntries).isOne();
    assertThat(repair.bystandersBytes).isLessThan(500L * partitions);
    assertThat(shop.unpick.get(PAID, "o1")).isEqualTo(300);
  }

  @Test
  void morePartitionsOnTheSameNodesCauseNoMoreMessages() {
    long[] messages =
        IntStream.of(100, 800)
            .mapToLong(
                partitions -> {
                  var shop = new Shop(partitions, 4, 8);
                  Shop.Counts counts = shop.count();
                  shop.repair();
                  return counts.messages();
                })
            .toArray();

    assertThat(messages[1]).isLessThan(messages[0] * 5 / 4);
  }

  @Test
  void theGapBetweenManyBusyPartitionsReportsDoesNotLengthenTheSeal() {
    var shop = new Shop(400, 4, 1200);
    long[] sealedAt = {Long.MAX_VALUE};
    long[] gap = {0};
    shop.cluster
        .network()
        .setTap(
            (from, _, message) -> {
              for (Frame frame : Envelope.CODEC.decode(message).frames()) {
                if (from == Catalog.COORDINATOR && frame instanceof Frame.Control control) {
                  Directive directive = ControlCodec.DIRECTIVE.decode(control.bytes());
                  if (directive.drafts().stream().anyMatch(it -> it.seal() > Drive.UNSEALED)) {
                    sealedAt[0] = Math.min(sealedAt[0], shop.cluster.timeline().now());
                    gap[0] = Math.max(gap[0], directive.reportGapMicros());
                  }
                }
              }
            });

    RepairView repair = shop.unpick.await(shop.revoke(true), RepairView.State.DONE);

    assertThat(gap[0]).isGreaterThan(30_000);
    assertThat(repair.doneMicros() - sealedAt[0]).isLessThan(gap[0]);
  }

  @Test
  void aZonesFailoverBeginsNoOutageRound() {
    assertThat(failZoneOverAfter(295).mostEntries).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 320})
  void norDoItsNewLeadersStoreARepairThatPassesThemBy(int millis) {
    Shop.Counts counts = failZoneOverAfter(millis);

    KnownBug.stillBreaks(() -> assertThat(counts.mostEntries).isOne());
  }

  private Shop.Counts failZoneOverAfter(int millis) {
    int partitions = 600;
    var shop = new Shop(partitions, 9, 24);
    shop.damaged.forEach(it -> it.holdRepair(true));
    RepairView repair = shop.revoke(true);
    shop.runFor(millis);
    Shop.Counts counts = shop.count();

    var lost = new ArrayList<Group>();
    IntStream.of(0, 3, 6).forEach(node -> lost.addAll(shop.nodes.kill(node)));
    shop.damaged.forEach(it -> it.holdRepair(false));
    shop.runFor(700);
    for (int index = 0; index < lost.size(); index++) {
      shop.cluster.timeline().after(index * 1000L, lost.get(index)::start);
    }
    shop.runFor(1500);

    assertThat(counts.keepers).hasSizeLessThanOrEqualTo(6);
    assertThat(counts.reportsAndDirectives).isLessThan(12L * partitions);
    assertThat(shop.unpick.show(repair).state()).isEqualTo(RepairView.State.DONE);
    return counts;
  }

  @Test
  void aBystanderStoresTheEndSomeSecondsLater() {
    var shop = new Shop(20, 2, 2);
    shop.repair();
    Shop.Counts counts = shop.count();

    shop.runFor(20_000);

    assertThat(counts.mostEntries).isOne();
    assertThat(shop.cluster.partitions())
        .allMatch(it -> logOf(it).version() == logOf(shop.cluster.coordinator()).version());
  }

  @Test
  void aBystandersNextLeaderRefusesWhatIsStale() {
    var shop = new Shop(20, 2, 0);
    int source = shop.cluster.partitionOf("shop", "tea").number();
    Group reader = shop.cluster.partitionOf("shop", "late");
    RepairView plan = shop.unpick.await(shop.revoke(false), RepairView.State.PLANNED);
    shop.cluster.network().hold((from, to) -> from == Catalog.COORDINATOR && to == source);
    shop.unpick.order(new Control.Apply(shop.unpick.author(), plan.id(), null));
    shop.runFor(300);
    shop.cluster.network().hold((from, to) -> from == Catalog.COORDINATOR && to == reader.number());
    reader.restart();
    shop.runFor(600);

    assertThatThrownBy(() -> shop.unpick.as("ann").call(BUY, new Order("late")))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("repair");
  }

  @Test
  void aRevocationThatTouchesNobodyIsStoredSomewhereBeforeItIsDone() {
    var shop = new Shop(20, 2, 0);

    shop.unpick.await(shop.unpick.startRevoking("idler"), RepairView.State.DONE);

    assertThat(shop.cluster.partitions())
        .map(it -> logOf(it).current().of("idler"))
        .anyMatch(it -> it.pending() != null || !it.inForce().isEmpty());
  }

  @Test
  void onlyTheCutsThatARequestHasSlippedPastAreKept() {
    var shop = new Shop(20, 2, 0);
    var range = List.of(new Ruling.Revoke("bot", shop.since, shop.cluster.timeline().now()));
    var placed = new ArrayList<Control.Revoke>();
    shop.cluster.place(new Control.Revoke(shop.unpick.author(), range, true), placed::add);
    shop.runFor(10);
    shop.unpick.as("bot").call(BUY, new Order("late"));

    shop.unpick.finish(shop.unpick.order(placed.getFirst()));

    assertThat(shop.unpick.exists(ORDERS, "late")).isFalse();
    assertThat(
            logOf(shop.cluster.coordinator()).current().of("bot").revocations().getFirst().cuts())
        .containsOnlyKeys(shop.cluster.partitionOf("shop", "late").number());
  }

  @Test
  void aLateReportIsNoOutage_butALostNodeIs() {
    var shop = new Shop(20, 4, 8);
    Group slow = shop.cluster.partitionOf("shop", "o1");
    slow.holdCommits(true);
    RepairView repair = shop.revokeWithoutAsking();

    shop.runFor(1500);
    assertThat(shop.unpick.show(repair).outage()).isNull();

    int node = IntStream.range(0, 4).filter(it -> shop.nodes.ledBy(it).contains(slow)).sum();
    List<Group> lost = shop.nodes.kill(node);
    shop.runFor(700);
    assertThat(requireNonNull(shop.unpick.show(repair).outage()).absent()).hasSameSizeAs(lost);

    slow.holdCommits(false);
    lost.forEach(Group::start);
    shop.unpick.finish(repair);
    assertThat(shop.unpick.get(PAID, "o1")).isEqualTo(300);
  }

  @Test
  void aLeaderThatIsStuckCountsAsAbsent() {
    var shop = new Shop(20, 4, 8);
    shop.cluster.partitionOf("shop", "o1").holdCommits(true);
    RepairView repair = shop.revokeWithoutAsking();

    shop.runFor(4000);

    assertThat(requireNonNull(shop.unpick.show(repair).outage()).absent()).hasSize(1);
  }

  private static RevocationLog logOf(Group group) {
    return new RevocationLog(new Staging(group.store(), 0, 1));
  }
}
