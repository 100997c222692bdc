package dev.unpick.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.Amendment;
import dev.unpick.oracle.Forgery;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import dev.unpick.verify.Verification.Result;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

/** With a copy from before the repair, the replay starts where its orders do. */
final class LateStartTest {
  private final Shop shop = new Shop();
  private final TestCluster unpick = shop.unpick;
  private Instant since = Instant.EPOCH;

  private static Instant anHourLater(TestCluster unpick) {
    unpick.advance(Duration.ofHours(1));
    return unpick.now();
  }

  /** Returns the copy from between the damage and its repair. */
  private ClusterCopy damage() {
    since = anHourLater(unpick);
    shop.damage();
    anHourLater(unpick);
    return shop.copy();
  }

  private RepairView revoke() {
    return unpick.revoke("bot", since, unpick.now());
  }

  private static Verification verify(ClusterCopy copy, RepairView repair, ClusterCopy earlier) {
    var verifier = new RepairVerifier(copy, repair.id(), earlier);
    return verifier.verify(verifier.oracle());
  }

  private static void assertLate(Verification found, Instant start) {
    assertThat(found.result()).isEqualTo(Result.VERIFIED);
    assertThat(Instant.parse(String.valueOf(found.historyFrom())))
        .isBetween(start.minusSeconds(1), start.plusSeconds(1));
  }

  private static void assertWhole(Verification found) {
    assertThat(found.result()).isEqualTo(Result.VERIFIED);
    assertThat(found.historyFrom()).isNull();
  }

  @Test
  void itReadsNoMoreRecordsBehindALongerHistory() {
    // A binary search finds where each of the two partitions ends in the earlier copy.
    assertThat(recordsRead(1000, false)).isCloseTo(recordsRead(100, false), within(16L));
    assertThat(recordsRead(1000, true)).isGreaterThan(2000);
  }

  private static long recordsRead(int older, boolean whole) {
    var shop = new Shop();
    for (long price = 0; price < older; price++) {
      shop.ann.set(shop.price, "salt", price);
    }
    Instant since = anHourLater(shop.unpick);
    shop.damage();
    anHourLater(shop.unpick);
    var read = new LongAdder();
    ClusterCopy before = counted(shop, read);
    shop.unpick.revoke("bot", since, shop.unpick.now());
    ClusterCopy after = counted(shop, read);
    var verifier = new RepairVerifier(after, 1, before);
    Verification found = (whole ? verifier.fromTheStart() : verifier).verify(verifier.oracle());
    assertThat(found.result()).isEqualTo(Result.VERIFIED);
    return read.sum();
  }

  private static ClusterCopy counted(Shop shop, LongAdder read) {
    var stores = new ArrayList<Store>();
    for (Store store : Shop.storesOf(shop.unpick)) {
      stores.add(
          (Store)
              Proxy.newProxyInstance(
                  Store.class.getClassLoader(),
                  new Class<?>[] {Store.class},
                  (_, method, arguments) -> {
                    Object result = method.invoke(store, arguments);
                    if (method.getName().equals("records") && result instanceof List<?> page) {
                      read.add(page.size());
                    }
                    return result;
                  }));
    }
    return new ClusterCopy(shop.unpick.now(), shop.unpick.cluster().catalog(), stores);
  }

  @Test
  void theReportSaysWhereItStartedAndWhatThatRestsOn() {
    unpick.advance(Duration.ofDays(1));
    ClusterCopy before = damage();
    RepairView repair = revoke();

    Verification found = verify(shop.copy(), repair, before);

    assertThat(LateStart.mayPay(shop.copy(), repair.id())).isTrue();
    assertLate(found, since);
    assertThat(found.replayedActions()).isEqualTo(5);
    assertThat(found.startingRowsAsOf()).isEqualTo(before.time().toString());
    assertThat(found.trusted()).anyMatch(it -> it.contains("before the orders' reach"));
  }

  @Test
  void aStrayCellOrCounterIsFound() {
    ClusterCopy before = damage();
    RepairView repair = revoke();
    for (ClusterCopy spoiled :
        List.of(shop.copyWith(shop.price, "salt", 6), shop.copyWith(shop.owed, "eve", 6))) {
      assertThat(verify(spoiled, repair, before).result()).isEqualTo(Result.WRONG);
    }
  }

  /** The clock of a partition may be behind those by which the earlier copy was cut. */
  @Test
  void soIsALostWriteThatTheEarlierCopyLacks_thoughItsTimeIsBeforeTheOrders() {
    anHourLater(unpick);
    List<Store> stores = Shop.storesOf(unpick);
    shop.ann.set(shop.price, "salt", 6L);
    since = anHourLater(unpick);
    var before = new ClusterCopy(anHourLater(unpick), unpick.cluster().catalog(), stores);
    shop.damage();
    RepairView repair = revoke();

    assertThat(verify(shop.copyWith(shop.price, "salt", 5), repair, before).result())
        .isEqualTo(Result.WRONG);
    assertThat(verify(shop.copy(), repair, before).historyFrom()).isNotNull();
  }

  private static Revised firstRevised(Store store) {
    return new Archive(store).revised().next();
  }

  private ClusterCopy forgettingTheFirstRevision(int partition) {
    return shop.copy(
        partition,
        store -> List.of(Forgery.forgetting(store, firstRevised(store).action().position())));
  }

  @Test
  void soIsAMissedAction_alsoTheVeryFirst() {
    ClusterCopy before = damage();
    RepairView repair = revoke();
    for (int partition : List.of(Shop.LIST, Shop.SHOP)) {
      assertThat(verify(forgettingTheFirstRevision(partition), repair, before).result())
          .isEqualTo(Result.WRONG);
    }
  }

  @Test
  void andARevisionBeforeTheStart_thoughItChangesNoRow() {
    ClusterCopy before = damage();
    RepairView repair = revoke();
    ClusterCopy spoiled =
        shop.copy(
            Shop.SHOP,
            store -> {
              var old = new Archive(store).actions(0, 1).getFirst();
              Revision other = firstRevised(store).revisions().getFirst();
              var forged = new Revised(old, List.of(other.with(old.run())), null);
              return List.of(
                  Forgery.forgetting(store, old.position()),
                  new Batch.Put(
                      Spaces.REVISED,
                      Keys.of(old.position()),
                      HistoryCodec.REVISED.encode(forged)));
            });
    assertThat(verify(spoiled, repair, before).result()).isEqualTo(Result.WRONG);
  }

  @Test
  void andAnOlderRevisionThatHasGone_whileOneThatStaysCostsNothing() {
    unpick.as("old").set(shop.price, "salt", 5L);
    unpick.revoke("old");
    ClusterCopy before = damage();
    RepairView repair = revoke();
    assertLate(verify(shop.copy(), repair, before), since);
    assertThat(verify(forgettingTheFirstRevision(Shop.LIST), repair, before).result())
        .isEqualTo(Result.WRONG);
  }

  @Test
  void anActionThatCitesAnOlderReadIsStillJudged() {
    Instant read = anHourLater(unpick);
    var citing = shop.ann.cite(shop.ann.readRow(shop.items, "salt", "price").receipt());
    since = anHourLater(unpick);
    unpick.as("bot").set(shop.price, "tea", 1L);
    citing.call(shop.buy, new Shop.Order("bob", "tea"));
    anHourLater(unpick);
    ClusterCopy before = shop.copy();
    RepairView repair = revoke();

    assertLate(verify(shop.copy(), repair, before), read);
    assertThat(verify(forgettingTheFirstRevision(Shop.SHOP), repair, before).result())
        .isEqualTo(Result.WRONG);
  }

  @Test
  void aRevocationWithNoStartIsReplayedWhole_andSoIsALaterOne() {
    ClusterCopy before = damage();
    RepairView repair = revoke();
    RepairView later = unpick.revoke("nobody");
    assertThat(LateStart.mayPay(shop.copy(), later.id())).isFalse();
    assertWhole(verify(shop.copy(), repair, before));
  }

  @Test
  void aPartitionThatWasIdleBeforeTheOrderDoesNotMoveTheStart() {
    since = anHourLater(unpick);
    unpick.as("bot").set(shop.price, "salt", 1L);
    anHourLater(unpick);
    ClusterCopy before = shop.copy();
    RepairView repair = revoke();
    assertLate(verify(shop.copy(), repair, before), since);
  }

  @Test
  void aReinstatementStartsWhereItsRevocationDid() {
    damage();
    revoke();
    anHourLater(unpick);
    ClusterCopy before = shop.copy();
    RepairView repair = unpick.reinstate("bot");
    assertLate(verify(shop.copy(), repair, before), since);
  }

  @Test
  void aRevocationReachesTheActionsThatItsPrincipalHasAmended() {
    Instant written = anHourLater(unpick);
    ActionId old = shop.ann.set(shop.price, "salt", 6L).action();
    since = anHourLater(unpick);
    unpick.amend(Amendment.replace(old, Json.read("{\"fields\":{\"price\":7}}", ObjectNode.class)));
    anHourLater(unpick);
    ClusterCopy before = shop.copy();
    var range =
        new Ruling.Revoke(
            "operator", ChronoUnit.MICROS.between(Instant.EPOCH, since), Long.MAX_VALUE);
    RepairView repair =
        unpick.finish(
            unpick.order(
                new Control.Revoke(
                    new Control.Author("boss", "a test", "1"), List.of(range), true)));
    assertLate(verify(shop.copy(), repair, before), written);
  }

  record Visit(String key) {}

  @Test
  void aRepairThatDrawsASerialNumberIsReplayedWhole() {
    Table desks = Table.of("desk", "desk");
    Field<Long> ticket = desks.integer("ticket");
    var visit = new Endpoint<>("desk", "visit", Visit.class, "key");
    TestCluster desk =
        TestCluster.of(
            Service.named("desk")
                .tables(desks)
                .handler(
                    Handler.of(
                        visit,
                        1,
                        (context, input) -> {
                          var row = context.row(desks, input.key());
                          if (row.get(ticket) == 0) {
                            row.set(ticket, context.serial("tickets", "own"));
                          }
                        }))
                .build());
    desk.as("ann").insert(desks, "a", Map.of("ticket", 0));
    Instant from = anHourLater(desk);
    desk.as("bot").set(ticket, "a", 9L);
    desk.as("ann").call(visit, new Visit("a"));
    anHourLater(desk);
    var before = new ClusterCopy(desk.now(), desk.cluster().catalog(), Shop.storesOf(desk));
    RepairView repair = desk.revoke("bot", from, desk.now());
    var after = new ClusterCopy(desk.now(), desk.cluster().catalog(), Shop.storesOf(desk));
    assertWhole(verify(after, repair, before));
  }
}
