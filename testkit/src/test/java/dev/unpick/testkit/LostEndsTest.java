package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Output;
import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Staging;
import dev.unpick.core.upgrade.Machines;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.PatchOrder;
import dev.unpick.model.view.TimeRange;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator loses a repair before any partition has heard of its end. */
final class LostEndsTest {
  private final TillAndLedger shop = new TillAndLedger();
  private final TestCluster unpick = shop.unpick;

  enum Moment {
    AT_ITS_FIRST_VALUE,
    WHEN_IT_IS_SHOWN_AS_DONE
  }

  @BeforeEach
  void sellSome() {
    shop.sell("clerk", "a");
    shop.sell("bot", "1");
    shop.sell("clerk", "b");
  }

  @ParameterizedTest
  @EnumSource
  void aRevocationIsFinished(Moment moment) {
    Group.Point point = shop.coordinator.point();
    RepairView repair = unpick.startRevoking("bot");

    lose(repair, moment, point);

    assertBothHold("ab");
    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.DONE);
    unpick.reinstate("bot");
    assertBothHold("a1b");
  }

  @ParameterizedTest
  @EnumSource
  void soIsAPlanWhoseApprovalIsLost(Moment moment) {
    RepairView plan = unpick.plan("bot");
    Group.Point point = shop.coordinator.point();
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));

    lose(plan, moment, point);

    assertBothHold("ab");
    assertThat(unpick.show(plan).state()).isEqualTo(RepairView.State.DONE);
  }

  @ParameterizedTest
  @EnumSource
  void andOneThatHadOnlyBegunItsTurn(Moment moment) {
    shop.ledger.holdRepair(true);
    RepairView repair = unpick.startRevoking("bot");
    unpick.settle();
    Group.Point point = shop.coordinator.point();
    shop.ledger.holdRepair(false);

    lose(repair, moment, point);

    assertBothHold("ab");
    assertThat(inForce("bot")).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void andAReinstatement(Moment moment) {
    unpick.revoke("bot");
    Group.Point point = shop.coordinator.point();
    RepairView repair = unpick.order(new Control.Reinstate(unpick.author(), List.of("bot"), true));

    lose(repair, moment, point);

    assertBothHold("a1b");
  }

  @Test
  void alsoOneThatBothHistoriesHaveWrittenAhead() {
    shop.sell("bot", "P");
    unpick.revoke("bot");
    RepairView plan = unpick.order(new Control.Reinstate(unpick.author(), List.of("bot"), false));
    shop.ledger.holdRepair(true);
    unpick.order(new Control.Apply(unpick.author(), plan.id(), 0L));
    Group.Point point = shop.coordinator.point();
    startPlanning("another");
    shop.ledger.holdRepair(false);
    unpick.advance(Duration.ofSeconds(2));
    assertThat(unpick.show(plan).state()).isEqualTo(RepairView.State.NEEDS_APPROVAL);

    loseWhen(unpick, () -> true, point);

    assertThat(inForce("bot")).isEmpty();
    assertBothHold("a1bP");
  }

  @Test
  void andTheDecisionsThatAreOnItsPlan() {
    var sale = unpick.as("clerk").call(TillAndLedger.SELL, new TillAndLedger.Sale("ann", "x"));
    RepairView plan = unpick.plan("bot");
    var cancel = List.of(Ruling.Verdict.cancel(sale.action()));
    unpick.order(new Control.Decide(unpick.author(), plan.id(), cancel));
    unpick.settle();
    Group.Point point = shop.coordinator.point();
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));

    loseWhen(unpick, this::hasHeardOfAWriteAhead, point);

    assertThat(unpick.show(plan).state()).isEqualTo(RepairView.State.DONE);
    assertBothHold("ab");
  }

  private boolean hasHeardOfAWriteAhead() {
    var log = new RevocationLog(new Staging(shop.ledger.store(), 0, 1));
    return log.current().of("bot").pending() != null;
  }

  /** Nothing else says which repairs the two histories share, if a whole leader is lost. */
  @Test
  void oneWhoseEndIsInTheLogIsNotPutInForceAgain() {
    RepairView repair = unpick.startRevoking("bot");
    unpick.cluster().timeline().runUntil(() -> !shop.sold().contains("1"), Duration.ofSeconds(9));
    Group.Point point = shop.coordinator.point();
    shop.coordinator.stop(0);
    shop.coordinator.start();
    unpick.advance(Duration.ofSeconds(1));
    assertThat(isDone(unpick, repair)).isTrue();
    unpick.reinstate("bot");

    loseWhen(unpick, () -> true, point);

    assertThat(inForce("bot")).isEmpty();
    assertBothHold("a1b");
  }

  @Test
  void andARevocationThatHadNothingToUndo() {
    Group.Point point = shop.coordinator.point();
    RepairView repair = unpick.startRevoking("idler");

    lose(repair, Moment.WHEN_IT_IS_SHOWN_AS_DONE, point);

    assertThat(inForce("idler")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlanThatTakesItsNumberNeitherPaysForItNorIsApproved(boolean wasWithheld) {
    shop.sell("bot", "P");
    shop.sell("other", "2");
    Group.Point point = shop.coordinator.point();
    shop.ledger.holdRepair(true);
    RepairView repair = startPlanning("bot");
    unpick.order(new Control.Apply(unpick.author(), repair.id(), wasWithheld ? 0L : 1L));
    shop.ledger.holdRepair(false);
    if (wasWithheld) {
      unpick.advance(Duration.ofSeconds(2));
    } else {
      unpick.cluster().timeline().runUntil(() -> isDone(unpick, repair), Duration.ofSeconds(9));
    }
    unpick.cluster().partitions().forEach(partition -> partition.stop(0));
    unpick.cluster().network().dropAll();
    shop.coordinator.goBackTo(point); // Unannounced, so it holds no roll call.
    shop.coordinator.start();
    unpick.advance(Duration.ofSeconds(5));
    RepairView namesake = startPlanning("other");
    assertThat(namesake.id()).isEqualTo(repair.id());

    unpick.cluster().partitions().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(5));

    assertBothHold("ab2");
    assertThat(unpick.receivers().standing(TillAndLedger.PAYMENT)).hasSize(1);
    unpick.discard(namesake);
    for (int round = 0; round < 2; round++) {
      unpick.advance(Duration.ofSeconds(5));
      unpick.repairs().stream()
          .filter(it -> it.state() == RepairView.State.NEEDS_APPROVAL)
          .forEach(it -> unpick.order(new Control.Apply(unpick.author(), it.id(), 1L)));
    }
    assertBothHold("ab2");
    assertThat(unpick.receivers().standing(TillAndLedger.PAYMENT)).isEmpty();
  }

  private RepairView startPlanning(String principal) {
    var all = List.of(new Ruling.Revoke(principal, 0, Long.MAX_VALUE));
    return unpick.order(new Control.Revoke(unpick.author(), all, false));
  }

  @Test
  void aPatchThatIsShownAsDoneOutlivesTheCoordinator() {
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
    var test = TestCluster.of(new Catalog().add(depot.build(), 1), Settings.defaults("test"));
    test.as("ann").call(fill, new Fill("a", 3));
    test.deploy(depot.handler(times.apply(2)).build());
    Group.Point point = test.cluster().coordinator().point();
    var order = new PatchOrder("depot", "fill", 1, 2, TimeRange.ALL);
    RepairView repair =
        test.cluster().inspector(Viewer.operator("ops")).patch(test.author(), order);
    test.order(new Control.Apply(test.author(), repair.id(), null));

    loseWhen(test, () -> isDone(test, repair), point);

    assertThat(test.get(size, "a")).isEqualTo(6);
    assertThat(test.cluster().group(1).store().get(Spaces.META, new byte[] {Tables.Meta.PATCHES}))
        .as("the patch that later repairs replay by")
        .isNotNull();
  }

  record Fill(String bin, long size) {}

  private void lose(RepairView repair, Moment moment, Group.Point point) {
    int before = shop.till.log().size();
    BooleanSupplier hasPublished =
        () ->
            shop.till.log().stream()
                .skip(before)
                .flatMap(batch -> batch.puts().stream())
                .anyMatch(put -> put.space() == Spaces.ROWS);
    loseWhen(
        unpick,
        moment == Moment.AT_ITS_FIRST_VALUE ? hasPublished : () -> isDone(unpick, repair),
        point);
  }

  /** Asks a copy of the coordinator, so that no time passes. */
  private static boolean isDone(TestCluster test, RepairView repair) {
    Group group = test.cluster().coordinator();
    long now = group.wallClock();
    var cluster = test.cluster();
    var copy = Machines.reader(cluster.catalog(), cluster.settings(), group.store(), now);
    copy.submit(0, new Control.Show(repair.id(), true), now);
    return copy.drain(now).outputs().stream()
        .anyMatch(
            it ->
                it instanceof Output.Respond answer
                    && answer.reply() instanceof Reply.Repairs shown
                    && shown.repairs().getFirst().state() == RepairView.State.DONE);
  }

  private static void loseWhen(TestCluster test, BooleanSupplier due, Group.Point point) {
    MemoryCluster cluster = test.cluster();
    cluster.timeline().runUntil(due, Duration.ofSeconds(9));
    assertThat(due.getAsBoolean()).isTrue();
    cluster.network().dropAll();
    cluster.coordinator().resumeFrom(point);
    cluster.coordinator().start();
    test.advance(Duration.ofSeconds(5));
  }

  private List<Ruling.Revoke> inForce(String principal) {
    var log = new RevocationLog(new Staging(shop.coordinator.store(), 0, 1));
    assertThat(log.current().of(principal).pending()).isNull();
    return log.current().of(principal).revocations();
  }

  private void assertBothHold(String items) {
    unpick.settle();
    assertThat(shop.sold()).isEqualTo(items);
    assertThat(shop.posted()).isEqualTo(items);
  }
}
