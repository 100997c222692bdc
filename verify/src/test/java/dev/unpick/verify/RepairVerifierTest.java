package dev.unpick.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.upgrade.Upgrade;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Bundle;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.model.history.VerdictLog;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.oracle.Forgery;
import dev.unpick.oracle.GivenOrder;
import dev.unpick.oracle.Oracle;
import dev.unpick.oracle.Scratch;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import dev.unpick.testsupport.KnownBug;
import dev.unpick.verify.Verification.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class RepairVerifierTest {
  private final Shop shop = new Shop();
  private final TestCluster unpick = shop.unpick;

  private static Verification verify(ClusterCopy copy, @Nullable ClusterCopy earlier) {
    var verifier = new RepairVerifier(copy, 1, earlier);
    return verifier.verify(verifier.oracle());
  }

  private static List<String> failed(Verification found) {
    assertThat(found.result()).isEqualTo(Result.WRONG);
    return found.checks().stream()
        .filter(it -> it.errors() > 0)
        .map(Verification.Check::name)
        .toList();
  }

  private void repair() {
    shop.damage();
    unpick.revoke("bot");
  }

  private static Revised firstRevised(Store store) {
    return new Archive(store).revised().next();
  }

  @Test
  void aRightRepairIsVerified() {
    repair();

    Verification found = verify(shop.copy(), null);

    assertThat(found.result()).isEqualTo(Result.VERIFIED);
    assertThat(found.replayedActions()).isEqualTo(12);
    assertThat(found.actions()).isEqualTo(Map.of(Status.UNDONE, 1L, Status.RE_EXECUTED, 2L));
    assertThat(found.effects()).isEqualTo(Map.of(Status.COMPENSATED, 1L));
  }

  @Test
  void aCompensationThatHasFailedSinceIsCountedToo() {
    repair();
    String effect = unpick.receivers().log().getLast().effect().toString();

    unpick
        .cluster()
        .inspector(Viewer.operator("olga"))
        .decide(DecisionOrder.of("failed", "It bounced", List.of(effect)));

    assertThat(verify(shop.copy(), null).effects())
        .isEqualTo(Map.of(Status.COMPENSATED, 1L, Status.AWAITING_DECISION, 1L));
  }

  @Test
  void onlyARepairThatIsDoneCanBe() {
    assertThatThrownBy(() -> verify(shop.copy(), null)).hasMessageContaining("no repair 1");
    shop.damage();
    unpick.plan("bot");
    assertThatThrownBy(() -> verify(shop.copy(), null)).hasMessageContaining("was not done");
  }

  @Test
  void aCellOutsideTheClosureHasChanged() {
    repair();
    assertThat(failed(verify(shop.copyWith(shop.price, "salt", 6), null)))
        .containsExactly("state", "closure");
  }

  @Test
  void aReExecutionWasSkipped() {
    repair();
    ClusterCopy copy =
        shop.copy(
            Shop.SHOP,
            store -> List.of(Forgery.forgetting(store, firstRevised(store).action().position())));
    assertThat(failed(verify(copy, null))).contains("actions");
  }

  @Test
  void anEffectHasNoStatus() {
    repair();
    ClusterCopy copy =
        shop.copy(
            Shop.SHOP,
            store ->
                store.scan(Spaces.OUTBOX, new byte[0], null, 100).stream()
                    .map(entry -> new Batch.Put(Spaces.OUTBOX, entry.key(), null))
                    .toList());
    assertThat(failed(verify(copy, null))).containsExactly("effects");
  }

  @Test
  void anEffectThatWasPutRightToAnotherPayloadIsAGap() {
    repair();
    var other = new Shop();
    other.damage();
    other.unpick.amend(
        Amendment.replace(
            new ActionId(
                Shop.LIST,
                firstRevised(unpick.cluster().group(Shop.LIST).store()).action().position()),
            Json.read("{\"fields\":{\"price\":7}}", ObjectNode.class)));
    List<Batch.Put> itsEffects =
        other
            .unpick
            .cluster()
            .group(Shop.SHOP)
            .store()
            .scan(Spaces.OUTBOX, new byte[0], null, 100)
            .stream()
            .map(entry -> new Batch.Put(Spaces.OUTBOX, entry.key(), entry.value()))
            .toList();

    assertThat(verify(shop.copy(Shop.SHOP, _ -> itsEffects), null).gaps())
        .containsExactly("Outside effects whose records do not bear their statuses out: 1");
  }

  @Test
  void aRepairThatRelease4HasBegunIsNotWhollyVerified() {
    repair();
    var converted =
        new Batch.Put(
            Spaces.META, new byte[] {Tables.Meta.PHASES_CONVERTED}, Codec.NUMBER.encode(1L));

    Verification found = verify(shop.copy(Catalog.COORDINATOR, _ -> List.of(converted)), null);

    assertThat(found.result()).isEqualTo(Result.INCOMPLETE);
    assertThat(found.gaps()).singleElement().asString().contains("only by their values");
  }

  @Test
  void aWrongResultThatALaterRepairHasReplaced() {
    repair();
    unpick.reinstate("bot");
    assertThat(verify(shop.copy(), null).result()).isEqualTo(Result.VERIFIED);

    ClusterCopy copy =
        shop.copy(
            Shop.SHOP,
            store -> {
              Revised right = firstRevised(store);
              Revision first = right.revisions().getFirst();
              var wrong =
                  new Revised(
                      right.action(),
                      List.of(
                          first.with(first.run().withWrites(List.of())),
                          right.revisions().getLast()),
                      null);
              Position position = right.action().position();
              return List.of(
                  Forgery.forgetting(store, position),
                  new Batch.Put(
                      Spaces.REVISED, Keys.of(position), HistoryCodec.REVISED.encode(wrong)));
            });

    assertThat(failed(verify(copy, null))).containsExactly("records");
  }

  @Test
  void onceHistoryHasExpiredAnEarlierCopyShowsWhatTheRepairChanged() {
    shop.letHistoryExpire();
    ClusterCopy before = shop.copy();
    repair();

    Verification found = verify(shop.copy(), before);

    assertThat(found.result()).isEqualTo(Result.VERIFIED);
    assertThat(found.replayedActions()).isEqualTo(7);
    assertThat(found.startingRowsAsOf()).isEqualTo(before.time().toString());
    assertThat(failed(verify(shop.copyWith(shop.price, "salt", 6), before)))
        .containsExactly("state", "closure");
    assertThat(failed(verify(shop.copyWith(shop.owed, "bob", 6), before))).containsExactly("state");
  }

  @Test
  void withoutOneItSaysWhatItCannotShow() {
    shop.letHistoryExpire();
    repair();

    Verification found = verify(shop.copy(), shop.copy());

    assertThat(found.result()).isEqualTo(Result.INCOMPLETE);
    assertThat(found.gaps()).singleElement().asString().contains("no copy from shortly before");
    assertThat(failed(verify(shop.copyWith(shop.amount, "bob/1", 1), null)))
        .containsExactly("state");
  }

  @Test
  void aCopyIsNoStartOnceWhatFollowedItHasExpired() {
    ClusterCopy before = shop.copy();
    repair();
    shop.letHistoryExpire();

    Verification found = verify(shop.copy(), before);

    assertThat(found.result()).isEqualTo(Result.INCOMPLETE);
    assertThat(found.gaps()).contains("Actions of this repair that have expired: 3");
  }

  @Test
  void aBundleOfReadsOutlivesItsAuthorAndSaysHowManyWereWrong() {
    shop.damage();
    for (String item : List.of("tea", "jam")) {
      var cite =
          new Command.Invoke(
              new Caller("bot", List.of()),
              "",
              Action.CITE,
              Json.write(new Bundle("bob")),
              List.of(shop.ann.readRow(shop.items, item, "price").receipt()));
      var bundle = (Reply.Done) unpick.cluster().call(unpick.cluster().group(Shop.SHOP), cite);
      unpick
          .as("cy")
          .cite(Objects.requireNonNull(bundle.receipt()))
          .insert(shop.items, "like " + item, Map.of());
    }
    unpick.revoke("bot");

    Verification found = verify(shop.copy(), null);

    assertThat(found.examples()).isEmpty();
    assertThat(found.actions())
        .isEqualTo(Map.of(Status.UNDONE, 1L, Status.RE_EXECUTED, 3L, Status.AWAITING_DECISION, 1L));
  }

  @Test
  void anOrderThatWasLostTogetherWithAPartitionsRepairIsNoError() {
    shop.damage();
    ActionId salt = shop.ann.set(shop.price, "salt", 6L).action();
    Group billing = unpick.cluster().group(Shop.SHOP);
    Group.Point unrepaired = billing.point();
    unpick.revoke("bot");
    Group coordinator = unpick.cluster().coordinator();
    Group.Point unamended = coordinator.point();
    unpick.amend(Amendment.undo(salt));

    // The redo takes the lost order's number before its only witness speaks.
    Group witness = unpick.cluster().group(Shop.LIST);
    witness.stop(0);
    billing.resumeFrom(unrepaired);
    coordinator.resumeWithoutPagesFrom(unamended);
    for (Group group : List.of(coordinator, billing, witness)) {
      unpick.cluster().timeline().runFor(Duration.ofSeconds(3));
      group.start();
    }
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    Verification found = verify(shop.copy(), null);
    assertThat(found.result()).isEqualTo(Result.INCOMPLETE);
    assertThat(found.gaps()).anyMatch(gap -> gap.contains("are lost"));
  }

  @Test
  void aResumeOfTheCoordinatorThatLostOnlyAPlanIsNoObstacle() {
    repair();
    Group coordinator = unpick.cluster().coordinator();
    Group.Point unplanned = coordinator.point();
    unpick.plan("ann");
    coordinator.resumeFrom(unplanned);
    coordinator.start();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    assertThat(verify(shop.copy(), null).result()).isEqualTo(Result.VERIFIED);
  }

  @Test
  void norIsOneThatLostThePlansDiscarding() {
    repair();
    ActionId salt = shop.ann.set(shop.price, "salt", 6L).action();
    var order = new AmendmentOrder(List.of(Amendment.undo(salt)), "A slip", null, null);
    RepairView plan =
        unpick.cluster().inspector(Viewer.operator("operator")).amend(unpick.author(), order);
    loseOrders(
        () -> {
          unpick.discard(plan);
          unpick.revoke("idle");
        });

    assertThat(unpick.show(plan).state()).isEqualTo(RepairView.State.DISCARDED);
    assertThat(unpick.get(shop.price, "salt")).isEqualTo(6);
    assertThat(verify(shop.copy(), null).result()).isEqualTo(Result.VERIFIED);
  }

  @Test
  void anOpenPlanChangesNothing() {
    repair();
    unpick.plan("ann");
    assertThat(verify(shop.copy(), null).result()).isEqualTo(Result.VERIFIED);
  }

  @Test
  void whatAnotherRepairIsPublishingIsLeftOutAndTheRestIsChecked() {
    repair();
    unpick.as("other").set(shop.price, "jam", 2L);
    shop.ann.call(shop.buy, new Shop.Order("eve", "jam"));
    var right = new ArrayList<ClusterCopy>();
    var wrong = new ArrayList<ClusterCopy>();
    unpick
        .cluster()
        .onCommit(
            (_, _) -> {
              right.add(shop.copy());
              wrong.add(shop.copyWith(shop.owed, "bob", 6));
            });

    unpick.revoke("other");

    assertThat(right.stream().map(copy -> verify(copy, null).result()))
        .containsOnly(Result.VERIFIED, Result.INCOMPLETE)
        .endsWith(Result.VERIFIED);
    assertThat(wrong)
        .allSatisfy(copy -> assertThat(failed(verify(copy, null))).containsExactly("state"));
  }

  @Test
  void whatOutgrowsItsMemoryGoesToScratchStores() {
    for (int round = 0; round < 60; round++) {
      shop.ann.set(shop.price, "jam", (long) round);
      shop.ann.call(shop.buy, new Shop.Order(round % 2 == 0 ? "bob" : "eve", "jam"));
    }
    repair();
    for (ClusterCopy copy : List.of(shop.copy(), shop.copyWith(shop.amount, "eve/3", 99))) {
      var disk = new MemoryStore();
      var verifier = new RepairVerifier(copy, 1, null);

      Verification found =
          verifier.verify(verifier.oracle().within(new Scratch(1024, 1, _ -> disk)));

      assertThat(found).isEqualTo(verify(copy, null));
      assertThat(disk.lastBatch()).isGreaterThan(60);
    }
  }

  @Test
  void aRepairThatWasReplacedBeforeARestoreIsVerified() {
    repair();
    unpick.reinstate("bot");
    long cut = unpick.cluster().timeline().now();
    unpick.cluster().network().dropAll();
    for (Group group : unpick.cluster().groups()) {
      group.goBackTo(group.pointAt(cut));
      group.markRestored(cut);
    }
    unpick.cluster().groups().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(5));

    assertThat(verify(shop.copy(), null).result()).isEqualTo(Result.VERIFIED);
  }

  @Test
  void aCallThatHasNotRunSinceBeforeTheRepairIsAGap() {
    var pack = new Endpoint<>("depot", "pack", Shop.Order.class, "customer");
    var catalog =
        new Catalog()
            .add(
                Service.named("shop")
                    .handler(Handler.of(shop.buy, 1, (it, in) -> it.call("pack", pack, in)))
                    .build(),
                1)
            .add(Service.named("depot").build(), 1);
    var other = TestCluster.of(catalog, Settings.defaults("test"));
    other.as("ann").call(shop.buy, new Shop.Order("bob", "tea"));
    other.revoke("bot");
    List<Store> withoutTheCall =
        List.of(
            other.cluster().group(0).store(), other.cluster().group(1).store(), new MemoryStore());

    assertThat(verify(new ClusterCopy(other.now(), catalog, withoutTheCall), null).gaps())
        .containsExactly("Calls from before this repair that have not run: 1");
  }

  @Test
  void aLossExcusesOnlyItsRedoForRevisingAnActionTwice() {
    repair();
    Group list = unpick.cluster().group(Shop.LIST);
    list.resumeFrom(list.point());
    list.start();
    unpick.advance(Duration.ofSeconds(5));

    assertThat(failed(verify(forge(Shop.SHOP, it -> it.plus(it.standing())), null)))
        .contains("actions");
  }

  /** It revised actions to no effect. */
  @Test
  void aTakeBackOfRelease4IsNoError() {
    repair();
    RepairView amended =
        unpick.amend(Amendment.undo(shop.ann.set(shop.price, "salt", 6L).action()));
    long back = unpick.finish(unpick.order(new Control.Reopen(unpick.author(), amended.id()))).id();
    ClusterCopy copy =
        forge(
            Shop.SHOP, it -> it.plus(Revision.of(back, it.offered(), it.verdicts(), it.current())));
    var verifier = new RepairVerifier(copy, 1, null);

    assertThat(verifier.oracle().check().changedOutsideClosure()).isEqualTo(1);
    assertThat(verifier.oracle().upgradedAfter(back).check().examples()).isEmpty();
  }

  /** It ended an amendment with an order to run. */
  @Test
  void norIsOneOfRelease3() {
    ActionId salt = shop.ann.set(shop.price, "salt", 6L).action();
    RepairView amended =
        unpick.amend(
            Amendment.replace(salt, Json.read("{\"fields\":{\"price\":7}}", ObjectNode.class)));
    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), amended.id())));
    var run = Ruling.Verdict.run(salt);
    var log = new VerdictLog(List.of(new VerdictLog.Entry(2, VerdictLog.Entry.WHOLE, run)));
    ClusterCopy copy =
        forge(
            Shop.LIST,
            it ->
                new Revised(
                    it.action(),
                    List.of(
                        it.revisions().getFirst(), Revision.of(2, it.offered(), log, it.current())),
                    null));
    List<RepairView> withoutRulings =
        copy.repairs().stream()
            .map(
                it -> {
                  ObjectNode view = Json.MAPPER.valueToTree(it);
                  view.putArray("rulings");
                  return Json.MAPPER.convertValue(view, RepairView.class);
                })
            .toList();

    assertThat(
            Oracle.of(copy.catalog(), copy.partitions(), withoutRulings)
                .withOrders(
                    it ->
                        it.id() == 2
                            ? List.of(new GivenOrder(run, false, List.of(), 0, 0))
                            : copy.orders(it))
                .upgradedAfter(2)
                .check()
                .examples())
        .isEmpty();
  }

  /** Changes the record of a partition's first revised action. */
  private ClusterCopy forge(int partition, UnaryOperator<Revised> change) {
    return shop.copy(
        partition,
        store -> {
          Revised forged = change.apply(firstRevised(store));
          Position position = forged.action().position();
          return List.of(
              Forgery.forgetting(store, position),
              new Batch.Put(
                  Spaces.REVISED, Keys.of(position), HistoryCodec.REVISED.encode(forged)));
        });
  }

  @Test
  void aWrongCellIsReportedAfterAResumeOfTheCoordinator() {
    repair();
    loseOrders(() -> unpick.revoke("idle"));

    assertThat(failed(verify(shop.copyWith(shop.price, "salt", 6), null))).contains("state");
  }

  @Test
  void alsoIfALostOrderHasChangedActions() {
    repair();
    loseOrders(() -> unpick.reinstate("bot"));

    assertThat(failed(verify(shop.copyWith(shop.price, "salt", 6), null))).contains("state");
  }

  @Test
  void onlyWhatALostAmendmentHasReachedIsLeftOut() {
    repair();
    ActionId edit = shop.ann.set(shop.price, "jam", 9L).action();
    loseOrders(() -> unpick.decide(Ruling.Verdict.cancel(edit)));

    Verification found = verify(shop.copy(), null);

    assertThat(found.result()).isEqualTo(Result.INCOMPLETE);
    assertThat(found.toString()).contains("are lost");
    assertThat(failed(verify(shop.copyWith(shop.price, "salt", 6), null))).contains("state");
    Result ofJam = verify(shop.copyWith(shop.price, "jam", 6), null).result();
    assertThat(ofJam).isNotEqualTo(Result.VERIFIED);
    KnownBug.stillBreaks(() -> assertThat(ofJam).isEqualTo(Result.WRONG));
  }

  /** K166. Partitions have copies of the order, so nothing is left out. */
  @Test
  void aResumeOfTheCoordinatorAloneHidesNoWrongCell() {
    repair();
    ActionId edit = shop.ann.set(shop.price, "jam", 9L).action();
    Group coordinator = unpick.cluster().coordinator();
    Group.Point before = coordinator.point();
    unpick.decide(Ruling.Verdict.cancel(edit));
    coordinator.resumeFrom(before);
    coordinator.start();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    assertThat(verify(shop.copy(), null).result()).isEqualTo(Result.VERIFIED);
    assertThat(verify(shop.copyWith(shop.price, "jam", 6), null).result()).isEqualTo(Result.WRONG);
  }

  @Test
  void workAfterALostUnblockingMakesNoRepairWrong() {
    repair();
    loseOrders(() -> unpick.unblock("bot"));
    unpick.as("bot").set(shop.price, "salt", 3L);

    assertThat(verify(shop.copy(), null).result()).isEqualTo(Result.VERIFIED);
  }

  @Test
  void norDoesALostReinstatementOfAnAgentThatIsRevokedAgainInPart() {
    repair();
    unpick.revoke("idle");
    loseOrders(() -> unpick.reinstate("idle"));
    unpick.as("idle").set(shop.price, "salt", 3L);
    unpick.revoke("idle", unpick.now().minusMillis(1), unpick.now());

    assertThat(verify(shop.copy(), null).result()).isEqualTo(Result.VERIFIED);
  }

  @Test
  void aBackupOfRelease5IsConvertedFirst() {
    repair();
    var stores = new ArrayList<Store>();
    for (Group group : unpick.cluster().groups()) {
      var store = new MemoryStore();
      group.log().forEach(store::apply);
      var format =
          new Batch.Put(
              Spaces.META, new byte[] {Tables.Meta.VALUE_FORMAT}, Codec.NUMBER.encode(4L));
      store.apply(
          new Batch(
              store.lastBatch() + 1, store.lastBatch(), List.of(format), List.of(), List.of(), 0));
      Upgrade.convertCopy(group.number(), store);
      stores.add(store);
    }

    assertThat(
            verify(new ClusterCopy(unpick.now(), unpick.cluster().catalog(), stores), null)
                .result())
        .isEqualTo(Result.VERIFIED);
  }

  private void loseOrders(Runnable orders) {
    Group coordinator = unpick.cluster().coordinator();
    Group.Point before = coordinator.point();
    orders.run();
    coordinator.resumeWithoutPagesFrom(before);
    coordinator.start();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
  }
}
