package dev.unpick.testkit;

import static dev.unpick.testkit.BillingServices.ACCOUNTS;
import static dev.unpick.testkit.BillingServices.BALANCE;
import static dev.unpick.testkit.BillingServices.BILL;
import static dev.unpick.testkit.BillingServices.CLAIM;
import static dev.unpick.testkit.BillingServices.ORDER_PRICE;
import static dev.unpick.testkit.BillingServices.PAY;
import static dev.unpick.testkit.BillingServices.PRICE;
import static dev.unpick.testkit.BillingServices.PRICES;
import static dev.unpick.testkit.BillingServices.SELL;
import static dev.unpick.testkit.BillingServices.SWIPE;
import static dev.unpick.testkit.BillingServices.WIRE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.state.Staging;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.sdk.Endpoint;
import dev.unpick.testkit.BillingServices.Sum;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A resume loses work that other partitions, or receivers outside, have built on. */
final class LostWorkTest {
  private final TestCluster unpick = BillingServices.open();
  private final Group shop = unpick.cluster().group(1);
  private final Group bank = unpick.cluster().group(2);

  @BeforeEach
  void open() {
    setPrice("clerk", 5);
    setBalance(100);
    unpick.advance(Duration.ofSeconds(1));
  }

  @Test
  void aLedgerGetsItsPostingsAgain_onceEach() {
    call("clerk", SELL, 1);
    Group.Point point = bank.point();
    call("clerk", SELL, 10);
    call("bot", SELL, 1000);

    resume(bank, point);

    assertThat(balance()).isEqualTo(1111);
    unpick.revoke("bot");
    assertThat(balance()).isEqualTo(111);
    assertThat(causes()).isEmpty();
  }

  @Test
  void andTheirReversals_alsoLongAfterTheirKeysHaveEnded() {
    call("bot", SELL, 1000);
    call("clerk", SELL, 1);
    Group.Point point = bank.point();
    unpick.revoke("bot");
    call("clerk", SELL, 10);
    unpick.advance(Duration.ofDays(2));

    resume(bank, point);

    assertThat(balance()).isEqualTo(111);
  }

  @Test
  void aWireThatWasDueIsNotSentAgainUnasked() {
    unpick.receivers().behave(WIRE, _ -> Outcome.notSent("HTTP 429", 0));
    call("clerk", PAY, 7);
    Group.Point point = shop.point();
    unpick.receivers().behave(WIRE, _ -> Outcome.done(""));
    assertThat(causes()).isEmpty();

    resume(shop, point);

    assertThat(causes()).containsExactly("outcome-unknown:shop:wire");
    assertThat(unpick.receivers().log()).hasSize(1);
  }

  @Test
  void thoseThatAnEarlierReleaseHadSentAreAskedAbout() {
    bank.resumeFrom(bank.point());
    // That release kept no copies of postings, and no record of its leaders.
    var older = new Staging(bank.store(), 1, 16);
    older.put(Spaces.PACKETS, new byte[] {'>'}, null);
    bank.store().apply(older.seal());

    bank.start();

    assertThat(listed(Question.Kind.HISTORY_LOST))
        .anyMatch(item -> item.note().startsWith("bank/0 went back to before release 0.4.0"));
  }

  @Test
  void oneThatIsNowRejectedIsAskedAbout() {
    Group.Point point = bank.point();
    setBalance(500);
    call("clerk", SELL, -300);

    resume(bank, point);

    assertThat(balance()).isEqualTo(100);
    assertThat(causes()).singleElement().asString().startsWith("run-lost");
  }

  @Test
  void soIsOneThatNowHasAnotherAnswer() {
    Group.Point point = bank.point();
    call("clerk", SELL, 1);
    setBalance(500);
    call("clerk", SELL, 1);

    resume(bank, point);

    assertThat(balance()).isEqualTo(102);
    assertThat(causes()).singleElement().asString().startsWith("run-lost");
  }

  @Test
  void thePostingsOfALostSenderAreUndone_andNoOthers() {
    call("clerk", SELL, 1);
    Group.Point point = shop.point();
    call("bot", SELL, 1000);

    shop.resumeFrom(point);
    shop.start();
    call("clerk", SELL, 10);

    assertThat(balance()).isEqualTo(111);
    assertThat(causes()).isEmpty();
  }

  @Test
  void alsoIfTheLedgersClockIsBehind() {
    shop.skew(Duration.ofMinutes(1));
    setPrice("clerk", 6);
    Group.Point point = shop.point();
    call("bot", SELL, 1000);

    resume(shop, point);

    assertThat(balance()).isEqualTo(100);
  }

  @Test
  void aPartitionThatStartsEmptyTakesNothingElseWithIt() {
    call("clerk", SELL, 1);
    call("clerk", BILL, 2);
    call("clerk", CLAIM, 3);

    resume(shop, new Group.Point(0, 0));

    assertThat(balance()).isEqualTo(111);
    assertThat(causes()).filteredOn(cause -> cause.startsWith("run-lost")).hasSize(2);
  }

  @Test
  void whatLookedUpALostWriteIsAskedAbout_andCanRunWithoutIt() {
    call("clerk", BILL, 1);
    Group.Point point = shop.point();
    setPrice("bot", 1000);
    call("clerk", BILL, 2);

    resume(shop, point);

    assertThat(balance()).isEqualTo(2105);
    assertThat(causes()).singleElement().asString().startsWith("read-lost");
    answer("run");
    assertThat(balance()).isEqualTo(115);
    assertThat(causes()).isEmpty();
  }

  @Test
  void butNotWhatReadJustBeforeTheLastActionThatIsLeft() {
    readJustBeforeTheLoss(() -> {});
  }

  @Test
  void norIfALaterLeaderIsLostWhole() {
    readJustBeforeTheLoss(shop::restart);
  }

  private void readJustBeforeTheLoss(Runnable firstOfWhatIsLost) {
    unpick.settleAfterEachWrite(false);
    setPrice("bot", 1000);
    bank.skew(Duration.ofSeconds(1));
    unpick.as("clerk").call(BILL, new Sum("ann", 2));
    unpick.as("clerk").upsert(PRICES, "jam", Map.of("price", 3));
    Group.Point point = shop.point();
    firstOfWhatIsLost.run();
    unpick.as("clerk").upsert(PRICES, "jam", Map.of("price", 4));
    unpick.advance(Duration.ofSeconds(1));
    unpick.as("clerk").upsert(ACCOUNTS, "bob", Map.of("balance", 1));
    Group.Point afterHearingOfThat = bank.point();
    unpick.revoke("bot");

    bank.resumeFrom(afterHearingOfThat);
    shop.resumeFrom(point);
    bank.start();
    shop.start();

    assertThat(causes()).isEmpty();
    assertThat(balance()).isEqualTo(110);
  }

  @Test
  void itsQuestionNamesTheFieldEachTimeThatItComesBack() {
    var price = unpick.as("clerk").upsert(PRICES, "tea", Map.of("price", 6)).action();
    Group.Point point = shop.point();
    setPrice("clerk", 1000);
    call("clerk", BILL, 2);
    resume(shop, point);
    List<String> first = causes();

    unpick.decide(Ruling.Verdict.amend(price, "{\"fields\":{\"price\":1000}}"));
    assertThat(causes()).isEmpty();
    unpick.decide(Ruling.Verdict.amend(price, "{\"fields\":{\"price\":7}}"));

    assertThat(causes()).hasSize(1).isEqualTo(first);
  }

  @Test
  void orBeKept_alsoIfARepairWasLostTooAndIsDoneAgain() {
    unpick.as("bot").upsert(PRICES, "jam", Map.of("price", 1000));
    call("clerk", BILL, 1);
    Group.Point point = shop.point();
    unpick.revoke("bot");
    setPrice("clerk", 7);
    call("clerk", BILL, 2);

    resume(shop, point);
    assertThat(causes()).singleElement().asString().startsWith("read-lost");
    answer("keep");

    assertThat(balance()).isEqualTo(119);
    assertThat(causes()).isEmpty();
  }

  @Test
  void alsoIfThatRepairHadChangedTheSameRow() {
    setPrice("bot", 1000);
    Group.Point point = shop.point();
    call("clerk", BILL, 1);
    unpick.revoke("bot");
    setPrice("clerk", 7);
    call("clerk", BILL, 2);

    resume(shop, point);

    assertThat(balance()).isEqualTo(119);
  }

  @Test
  void oneThatWasUndoneDuringTheRedoIsAskedAboutWhenItIsReinstated() {
    Group.Point point = shop.point();
    setPrice("clerk", 7);
    call("bot", BILL, 1);
    unpick.revoke("bot");
    resume(shop, point);

    RepairView relapse = unpick.order(new Control.Reinstate(unpick.author(), "bot", true));
    unpick.settle();
    assertThat(balance()).isEqualTo(100);
    unpick.apply(relapse);

    assertThat(balance()).isEqualTo(107);
    assertThat(causes()).singleElement().asString().startsWith("read-lost");
  }

  @Test
  void anotherQuestionDoesNotHideThatOne() {
    unpick.as("bot").upsert(PRICES, "jam", Map.of("price", 1));
    Group.Point point = shop.point();
    setPrice("clerk", 7);
    unpick.as("clerk").delete(PRICES, "jam");
    Actor till = unpick.as("till");
    assertThat(till.read(PRICE, "jam")).isNull();
    till.call(BILL, new Sum("ann", 1));
    resume(shop, point);

    unpick.revoke("bot");

    assertThat(balance()).isEqualTo(107);
    assertThat(causes()).singleElement().asString().startsWith("read-lost");
  }

  @Test
  void aLaterRepairAsksAgain_andDoesNotReplayIt() {
    setPrice("bot", 6);
    Group.Point point = shop.point();
    setPrice("clerk", 7);
    call("till", BILL, 1);
    resume(shop, point);
    answer("keep");

    unpick.revoke("till");
    unpick.reinstate("till");
    assertThat(balance()).isEqualTo(107);
    assertThat(causes()).isEmpty();

    unpick.revoke("bot");
    assertThat(balance()).isEqualTo(107);
    assertThat(causes()).singleElement().asString().startsWith("read-lost");
  }

  @Test
  void alsoOneThatRevokesTheWriteAfterItHasRunAgain() {
    Group.Point point = shop.point();
    call("bot", ORDER_PRICE, 7);
    call("till", BILL, 1);
    resume(shop, point);
    answer("keep");

    unpick.revoke("bot");

    assertThat(unpick.get(PRICE, "tea")).isEqualTo(5);
    assertThat(listed(Question.Kind.READERS_KEPT)).hasSize(1);
  }

  @Test
  void soItIsWhenOnlyItsPeersCanTellThatThePartitionWentBack() {
    Group.Point point = shop.point();
    setPrice("bot", 1000);
    call("clerk", BILL, 2);

    shop.goBackTo(point);
    shop.start();

    assertThat(causes()).singleElement().asString().startsWith("read-lost");
  }

  @Test
  void aReceiptForALostWriteIsNotTakenOnTrustOnceTheRedoHasPassed() {
    Actor teller = unpick.as("teller");
    teller.read(PRICE, "tea");
    teller.set(BALANCE, "ann", 5L);
    Group.Point point = shop.point();
    setPrice("bot", 1000);
    teller.read(PRICE, "tea");
    Network.Hold cut = unpick.cluster().network().hold((from, to) -> from == 1 && to == 2);
    resume(shop, point);
    unpick.cluster().timeline().after(500_000, cut::release);

    assertThatThrownBy(() -> teller.set(BALANCE, "ann", 1000L)).hasMessageContaining("receipt");
  }

  @Test
  void aCallThatIsFetchedAgainSendsNothingTwiceThroughItsOwnCalls() {
    Group.Point point = bank.point();
    call("clerk", CLAIM, 1);

    resume(bank, point);

    assertThat(unpick.receivers().log()).hasSize(1);
    assertThat(causes()).anyMatch(cause -> cause.startsWith("outcome-unknown"));
  }

  /** Each of them waits, is on its way, or has its effect due at some of these points. */
  @Test
  void noWireLeavesTwice_fromWhicheverPointsBothAreResumed() {
    for (int shops = 0; shops < 8; shops++) {
      for (int banks = 0; banks < 6; banks++) {
        var test = new LostWorkTest();
        test.open();
        test.resumeBothDuringAClaim(shops, banks);
        assertThat(test.unpick.receivers().log()).as("%d and %d", shops, banks).hasSize(1);
      }
    }
  }

  private void resumeBothDuringAClaim(int shopBatches, int bankBatches) {
    var starts = List.of(shop.point(), bank.point());
    call("clerk", CLAIM, 1);
    unpick.advance(Duration.ofSeconds(1));
    shop.resumeFrom(later(starts.getFirst(), shopBatches, shop.point()));
    bank.resumeFrom(later(starts.getLast(), bankBatches, bank.point()));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(30));
    shop.start();
    bank.start();
    unpick.advance(Duration.ofSeconds(5));
  }

  private static Group.Point later(Group.Point start, int batches, Group.Point end) {
    return new Group.Point(Math.min(start.batches() + batches, end.batches()), start.term());
  }

  @Test
  void callsThatPiledUpMeanwhileAreAllAskedAbout() {
    bank.resumeFrom(bank.point());
    for (int index = 0; index < 10; index++) {
      unpick.as("clerk").call(CLAIM, new Sum("ann", index));
      unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    }

    bank.start();
    call("clerk", CLAIM, 10);

    assertThat(causes()).hasSize(11);
    assertThat(unpick.receivers().log()).isEmpty();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
    call("clerk", CLAIM, 11);
    assertThat(unpick.receivers().log()).hasSize(1);
    answer("send");
    assertThat(causes()).isEmpty();
    assertThat(unpick.receivers().log()).hasSize(12);
  }

  @Test
  void aLostOrderThatIsGivenAgainRefundsNobodyTwice() {
    ActionId swipe = unpick.as("clerk").call(SWIPE, new Sum("ann", 50)).action();
    unpick.advance(Duration.ofSeconds(1));
    Group coordinator = unpick.cluster().coordinator();
    Group.Point orders = coordinator.point();
    Group.Point point = shop.point();
    unpick.decide(Ruling.Verdict.cancel(swipe));
    assertThat(unpick.receivers().log()).hasSize(2);
    coordinator.resumeFrom(orders);
    coordinator.start();
    resume(shop, point);

    unpick.decide(Ruling.Verdict.cancel(swipe));

    assertThat(unpick.receivers().log()).hasSize(2);
    assertThat(causes()).containsExactly("maybe-sent:shop:charge");
  }

  @Test
  void aRedoEnds_thoughOnlyAPeerHadToldOfALostRepair() {
    Group coordinator = unpick.cluster().coordinator();
    Group.Point orders = coordinator.point();
    Group.Point point = shop.point();
    Network.Hold cut = unpick.cluster().network().hold((from, to) -> from == 0 && to == 2);
    coordinator.restart();
    setPrice("bot", 7);
    call("clerk", BILL, 1);
    unpick.startRevoking("bot");
    unpick.cluster().timeline().runFor(Duration.ofMillis(200));
    coordinator.resumeFrom(orders);
    shop.resumeFrom(point);
    bank.resumeFrom(bank.point());
    cut.release();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    List.of(coordinator, shop, bank).forEach(Group::start);

    assertThat(causes()).singleElement().asString().startsWith("read-lost");
    assertThat(HaltedStores.openEpochs(bank)).isEmpty();
  }

  @Test
  void butAllOfABacklogIsIfTheCallerHasGoneBackToo() {
    bank.stop(0);
    for (int index = 0; index < 4; index++) {
      unpick.as("clerk").call(CLAIM, new Sum("ann", index));
      unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    }
    var points = List.of(shop.point(), bank.point());
    bank.start();
    unpick.advance(Duration.ofSeconds(1));

    shop.resumeFrom(points.getFirst());
    bank.resumeFrom(points.getLast());
    shop.start();
    bank.start();

    assertThat(causes()).hasSize(4);
    assertThat(unpick.receivers().log()).hasSize(4);
  }

  private List<QuestionItem> listed(Question.Kind kind) {
    unpick.advance(Duration.ofSeconds(3));
    return unpick.questions().stream()
        .filter(question -> question.kind() == kind)
        .flatMap(question -> unpick.listed(question).stream())
        .toList();
  }

  private void answer(String choice) {
    var inspector = unpick.cluster().inspector(Viewer.operator("operator"));
    inspector.decide(DecisionOrder.ofGroup(choice, "checked", causes().getFirst()));
  }

  private void call(String principal, Endpoint<Sum> endpoint, long amount) {
    unpick.as(principal).call(endpoint, new Sum("ann", amount));
    unpick.advance(Duration.ofMillis(100));
  }

  private void setPrice(String principal, long price) {
    unpick.as(principal).upsert(PRICES, "tea", Map.of("price", price));
  }

  private void setBalance(long amount) {
    unpick.as("clerk").upsert(ACCOUNTS, "ann", Map.of("balance", amount));
  }

  private long balance() {
    unpick.advance(Duration.ofSeconds(3));
    return unpick.get(BALANCE, "ann");
  }

  private void resume(Group group, Group.Point point) {
    group.resumeFrom(point);
    group.start();
    unpick.advance(Duration.ofSeconds(3));
  }

  private List<String> causes() {
    unpick.advance(Duration.ofSeconds(3));
    var inspector = unpick.cluster().inspector(Viewer.operator("operator"));
    return Page.all(paging -> inspector.decisions(DecisionFilter.OPEN, paging)).stream()
        .map(decision -> decision.group())
        .toList();
  }
}
