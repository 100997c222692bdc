package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.state.Staging;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.model.view.Why;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resume or a restore takes a partition back to before the end of a repair. */
final class LostRepairTest extends ResumedShop {
  @Test
  void theCalleeIsRepairedAgain_andAPersonSaysWhetherItsVoidHadLeft() {
    Group.Point point = shop.ledger.point();
    unpick.revoke("bot");

    resume(shop.ledger, point);

    assertBothHold("ab");
    assertThat(causes()).singleElement().asString().startsWith("maybe-sent");
  }

  @Test
  void whySaysThatTheCallersStepsAreLost() {
    Group.Point point = shop.till.point();
    long repair = unpick.revoke("bot").id();
    var inspector = unpick.cluster().inspector(Viewer.operator("operator"));
    ActionId call =
        inspector.effects(repair, EffectFilter.PUBLISHED, Paging.first(99)).items().stream()
            .map(it -> it.action().id())
            .filter(it -> it.partition() == shop.ledger.number())
            .findFirst()
            .orElseThrow();

    resume(shop.till, point);

    assertThat(inspector.why(call, repair).ruling())
        .isEqualTo("The earlier steps were lost in a resume or a restore.");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whyLeadsFromARedoIntoWhatTheCallerHadKept(boolean losesTheOrderToo) {
    Group.Point point = shop.ledger.point();
    Group.Point orders = shop.coordinator.point();
    unpick.revoke("bot");
    if (losesTheOrderToo) {
      shop.ledger.stop(0);
      resume(shop.coordinator, orders);
    }
    resume(shop.ledger, point);
    var inspector = unpick.cluster().inspector(Viewer.operator("operator"));
    ActionId posting =
        new ActionId(2, new Archive(shop.ledger.store()).actions(0, 9).get(1).position());

    Why why = inspector.why(posting, null);

    assertThat(why.steps().getLast().affected().action().principal()).isEqualTo("bot");
    assertThat(why.ruling()).contains(losesTheOrderToo ? "lost this repair" : " revoked bot: ");
  }

  @Test
  void whyNamesTheOrderThatARedoHasCarriedOut() {
    shop.sell("other", "c");
    Group.Point point = shop.till.point();
    long repair = unpick.revoke("bot").id();
    unpick.revoke("other");
    var inspector = unpick.cluster().inspector(Viewer.operator("operator"));
    ActionId sale =
        inspector.effects(repair, EffectFilter.PUBLISHED, Paging.first(99)).items().stream()
            .filter(it -> "bot".equals(it.action().principal()))
            .map(it -> it.action().id())
            .findFirst()
            .orElseThrow();

    resume(shop.till, point);

    assertThat(inspector.why(sale, null).ruling()).contains(" revoked bot: ");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void alsoIfTheCoordinatorHasLostThatItBeganToPublish(int batchesKept) {
    ActionId sale =
        unpick.as("other").call(TillAndLedger.SELL, new TillAndLedger.Sale("ann", "c")).action();
    Group.Point point = shop.till.point();
    Group.Point postings = shop.ledger.point();
    Group.Point orders = shop.coordinator.point();
    unpick.revoke("other");

    shop.till.stop(0);
    shop.ledger.stop(0);
    resume(shop.coordinator, new Group.Point(orders.batches() + 1, orders.term()));
    resume(shop.till, new Group.Point(point.batches() + batchesKept, point.term()));
    resume(shop.ledger, postings);

    assertThat(unpick.cluster().inspector(Viewer.operator("operator")).why(sale, null).ruling())
        .contains(" revoked other: ");
  }

  @Test
  void orSaysThatItsRecordIsLost() {
    ActionId sale =
        unpick.as("other").call(TillAndLedger.SELL, new TillAndLedger.Sale("ann", "c")).action();
    Group.Point point = shop.till.point();
    Group.Point orders = shop.coordinator.point();
    long repair = unpick.revoke("other").id();

    shop.till.stop(0);
    resume(shop.coordinator, orders);
    resume(shop.till, point);

    var why = unpick.cluster().inspector(Viewer.operator("operator")).why(sale, null);
    assertThat(why.repair()).isEqualTo(repair);
    assertThat(why.ruling())
        .isEqualTo("The coordinator lost this repair's order in a resume or a restore.");
  }

  @Test
  void whyNamesARedoneOrderThatRevokedALabel() {
    ActionId sale =
        unpick
            .as("other", "model=v1")
            .call(TillAndLedger.SELL, new TillAndLedger.Sale("ann", "c"))
            .action();
    Group.Point point = shop.till.point();
    unpick.revoke("model=v1");
    unpick.revoke("bot");

    resume(shop.till, point);

    assertThat(unpick.cluster().inspector(Viewer.operator("operator")).why(sale, null).ruling())
        .contains(" revoked model=v1: ");
  }

  @Test
  void alsoIfItHadPublishedAllOfItsPart() {
    var points = new ArrayList<Group.Point>();
    unpick
        .cluster()
        .onCommit(
            (group, batch) -> {
              if (group == shop.ledger.number()
                  && batch.puts().stream().anyMatch(put -> put.space() == Spaces.ROWS)) {
                points.add(shop.ledger.point());
              }
            });
    unpick.revoke("bot");
    Group.Point point = points.getFirst();
    int requests = unpick.receivers().log().size();

    resume(shop.ledger, point);

    assertBothHold("ab");
    assertThat(unpick.receivers().log()).hasSize(requests);
    assertThat(causes()).singleElement().asString().startsWith("maybe-sent");
  }

  @Test
  void aRepairThatHadToStartAgainStillListsWhatItHadPublished() {
    Group.Point point = shop.till.point();
    shop.sell("rogue", "Q");
    var published = new ArrayList<Integer>();
    unpick
        .cluster()
        .onCommit(
            (group, batch) -> {
              if (batch.puts().stream().anyMatch(put -> put.space() == Spaces.ROWS)) {
                published.add(group);
              }
            });
    RepairView repair = unpick.startRevoking("rogue");
    unpick
        .cluster()
        .timeline()
        .runUntil(() -> published.contains(shop.ledger.number()), Duration.ofSeconds(9));
    shop.coordinator.stop(0);

    resume(shop.till, point);
    shop.coordinator.start();

    assertBothHold("aPb");
    var inspector = unpick.cluster().inspector(Viewer.operator("operator"));

    var all = new EffectFilter(null, null, null, null, false);
    assertThat(Page.all(paging -> inspector.outside(repair.id(), all, paging))).hasSize(1);
  }

  @Test
  void alsoARepairOfAnEarlierRelease() {
    Group.Point point = shop.till.point();
    unpick.revoke("bot");
    shop.coordinator.stop(0);
    // Value format 2 had no index of the repairs that are done.
    Store store = shop.coordinator.store();
    var older = new Staging(store, 1, 16);
    older.put(Spaces.META, new byte[] {'F'}, Codec.NUMBER.encode(2L));
    var json = Codec.json(ObjectNode.class);
    ObjectNode repair = json.decode(Objects.requireNonNull(store.get(Spaces.REPAIRS, Keys.of(1))));
    repair.set("epoch", repair.remove("attempt").get("epoch"));
    older.put(Spaces.REPAIRS, Keys.of(1), json.encode(repair));
    store
        .scan(Spaces.CONTROL, new byte[] {'D'}, new byte[] {'E'}, 10)
        .forEach(entry -> older.put(Spaces.CONTROL, entry.key(), null));
    store.apply(older.seal());
    shop.coordinator.start();

    resume(shop.till, point);

    assertBothHold("ab");
  }

  @Test
  void aReinstatementLeavesThatQuestionOpen() {
    Group.Point point = shop.ledger.point();
    unpick.revoke("bot");
    resume(shop.ledger, point);

    unpick.reinstate("bot");

    assertThat(unpick.receivers().standing(TillAndLedger.PAYMENT)).isEmpty();
    assertThat(causes()).singleElement().asString().startsWith("holding-unknown");
  }

  @Test
  void soIsTheCaller_andTheRepairIsNotDoneMeanwhile() {
    Group.Point point = shop.till.point();
    RepairView repair = unpick.revoke("bot");
    shop.ledger.holdRepair(true);

    resume(shop.till, point);

    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.APPLYING);
    shop.ledger.holdRepair(false);
    assertBothHold("ab");
    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.DONE);
    assertThat(causes()).isEmpty();
  }

  @Test
  void aRevocationThatWasReinstatedIsLostWithNoHarm() {
    Group.Point till = shop.till.point();
    unpick.revoke("bot");
    Group.Point ledger = shop.ledger.point();
    unpick.reinstate("bot");

    shop.ledger.goBackTo(ledger);
    resume(shop.till, till);
    shop.ledger.start();

    assertBothHold("aPb");
  }

  @Test
  void whatItHasJustChangedDoesNotExpireBeforeItIsRedone() {
    loseARepairOfOldHistory(Duration.ofMinutes(10));

    assertBothHold("ab");
  }

  @Test
  void theQuestionSaysIfThatHasExpiredAfterAll() {
    assertThat(loseARepairOfOldHistory(Duration.ofHours(2)))
        .anyMatch(it -> it.startsWith("till/0 has lost repair 1") && it.contains("expired"));
  }

  private List<String> loseARepairOfOldHistory(Duration later) {
    RepairView plan = unpick.plan("bot");
    unpick.advance(Duration.ofDays(31));
    Group.Point point = shop.till.point();
    unpick.apply(plan);
    unpick.advance(later);
    resume(shop.till, point);
    return unpick.listed(unpick.questions().getFirst()).stream().map(QuestionItem::note).toList();
  }

  @Test
  void aLookUpInItsOwnPartitionHasSeenNoLostWrite() {
    shop.setSpecial("clerk", "s");
    shop.setSpecial("bot", "w");
    unpick.settleAfterEachWrite(false);
    shop.sell("clerk", "c*");
    Group.Point point = shop.till.point();
    unpick.revoke("bot");

    resume(shop.till, point);

    assertBothHold("abcs");
  }

  @Test
  void norHasAnotherPartitionsIfOnlyTheRepairWasLost() {
    shop.setSpecial("clerk", "s");
    shop.setSpecial("bot", "w");
    Group.Point point = shop.till.point();
    shop.postSpecial("clerk");
    Group.Point reader = shop.ledger.point();
    unpick.revoke("bot");

    shop.ledger.goBackTo(reader);
    resume(shop.till, point);
    shop.ledger.start();
    unpick.advance(Duration.ofSeconds(2));

    assertThat(causes()).noneMatch(it -> it.startsWith("read-lost"));
    assertThat(shop.posted()).isEqualTo("abs");
  }

  @Test
  void aRedoThatIsLostIsDoneAgain() {
    Group.Point point = shop.ledger.point();
    unpick.revoke("bot");
    shop.till.holdRepair(true);
    resume(shop.ledger, point);
    point = shop.ledger.point();
    shop.till.holdRepair(false);
    assertBothHold("ab");

    resume(shop.ledger, point);

    assertBothHold("ab");
  }

  @Test
  void alsoIfTheCoordinatorLosesIt() {
    Group.Point point = shop.ledger.point();
    unpick.revoke("bot");
    Group.Point beforeTheRedo = shop.coordinator.point();
    shop.till.holdRepair(true);
    resume(shop.ledger, point);

    resume(shop.coordinator, beforeTheRedo);
    shop.till.holdRepair(false);

    assertBothHold("ab");
  }

  @Test
  void aPatchAndAnAmendmentAreCarriedOutAgain_once() {
    Table bins = Table.of("depot", "bins");
    Field<Long> size = bins.integer("size");
    var fill = new Endpoint<>("depot", "fill", Fill.class, "bin");
    LongFunction<Handler<Fill>> times =
        factor ->
            Handler.of(
                fill,
                (int) factor,
                (context, in) -> context.row(bins, in.bin).insert().set(size, factor * in.size));
    Service.Builder depot = Service.named("depot").tables(bins).handler(times.apply(1));
    TestCluster cluster =
        TestCluster.of(new Catalog().add(depot.build(), 1), Settings.defaults("test"));
    cluster.as("ann").call(fill, new Fill("a", 3));
    ActionId second = cluster.as("ann").call(fill, new Fill("b", 4)).action();
    cluster.deploy(depot.handler(times.apply(2)).build());
    Group group = cluster.cluster().partitions().getFirst();
    Group.Point point = group.point();
    cluster.patch(fill, 1, 2);
    cluster.decide(new Ruling.Verdict(second, Ruling.Choice.EDIT, "{\"size\":5}", 0));

    group.goBackTo(point);
    group.start();
    cluster.advance(Duration.ofSeconds(2));

    assertThat(List.of(cluster.get(size, "a"), cluster.get(size, "b"))).containsExactly(6L, 10L);
    assertThat(cluster.revised().get(second).verdicts().entries()).hasSize(1);
  }

  record Fill(String bin, long size) {}
}
