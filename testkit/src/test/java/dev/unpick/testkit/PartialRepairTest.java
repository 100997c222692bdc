package dev.unpick.testkit;

import static dev.unpick.testkit.ShopAndBank.ACCOUNTS;
import static dev.unpick.testkit.ShopAndBank.CAP;
import static dev.unpick.testkit.ShopAndBank.CHECKOUT;
import static dev.unpick.testkit.ShopAndBank.DISCOUNT;
import static dev.unpick.testkit.ShopAndBank.HELD;
import static dev.unpick.testkit.ShopAndBank.INSURE;
import static dev.unpick.testkit.ShopAndBank.INSURED;
import static dev.unpick.testkit.ShopAndBank.INVOICE;
import static dev.unpick.testkit.ShopAndBank.LIMIT;
import static dev.unpick.testkit.ShopAndBank.LINES;
import static dev.unpick.testkit.ShopAndBank.MOVE;
import static dev.unpick.testkit.ShopAndBank.ORDERS;
import static dev.unpick.testkit.ShopAndBank.POSTAGE;
import static dev.unpick.testkit.ShopAndBank.PRICE;
import static dev.unpick.testkit.ShopAndBank.QUOTE;
import static dev.unpick.testkit.ShopAndBank.RATE;
import static dev.unpick.testkit.ShopAndBank.SEIZE;
import static dev.unpick.testkit.ShopAndBank.STOCK;
import static dev.unpick.testkit.ShopAndBank.TARIFFS;
import static dev.unpick.testkit.ShopAndBank.TOTAL;
import static dev.unpick.testkit.ShopAndBank.VISIT;
import static dev.unpick.testkit.ShopAndBank.VISITS;
import static dev.unpick.testkit.ShopAndBank.bank;
import static dev.unpick.testkit.ShopAndBank.handler;
import static dev.unpick.testkit.ShopAndBank.post;
import static dev.unpick.testkit.ShopAndBank.shop;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.ShopAndBank.In;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a repair publishes while the bank is down, and what it must not. */
final class PartialRepairTest {
  private static final Endpoint<In> MEDDLE = new Endpoint<>("bank", "meddle", In.class, "key");

  private final TestCluster unpick = TestCluster.of(catalog(bank(), 1), Settings.defaults("test"));
  private final Group shop = unpick.cluster().group(1);
  private final Group bank = unpick.cluster().group(2);
  private final Actor ann = unpick.as("ann");
  private final Actor bot = unpick.as("bot");

  private static Catalog catalog(Service.Builder bank, long release) {
    return new Catalog()
        .withFingerprint(release)
        .add(shop(), 1)
        .add(bank.build(), 1)
        .add(post(), 1);
  }

  @BeforeEach
  void open() {
    ann.insert(ACCOUNTS, "a", Map.of("limit", 50));
    ann.insert(TARIFFS, "a", Map.of("rate", 2));
    for (String order : List.of("a", "b")) {
      ann.insert(ORDERS, order, Map.of("held", 0, "visits", 0, "stock", 5));
      ann.insert(LINES, order + "/1", Map.of("price", 10));
    }
  }

  private void run(int millis) {
    unpick.cluster().timeline().runFor(Duration.ofMillis(millis));
  }

  private void delayJobs(IntToLongFunction micros) {
    unpick
        .cluster()
        .setConditions(
            new Conditions() {
              @Override
              public long jobDelay(int group) {
                return micros.applyAsLong(group);
              }
            });
  }

  private RepairView revokeWithoutTheBank() {
    bank.stop(0);
    RepairView repair = unpick.startRevoking("bot");
    run(3000);
    return repair;
  }

  private void finish(RepairView repair) {
    unpick.cluster().groups().forEach(Group::start);
    unpick.finish(repair);
    unpick.revised().values().forEach(it -> assertThat(it.revisions()).hasSizeLessThan(2));
  }

  private void assertShows(Field<Long> field, String key, long meanwhile, long inTheEnd) {
    RepairView repair = revokeWithoutTheBank();
    assertThat(unpick.get(field, key)).as("in the outage").isEqualTo(meanwhile);
    finish(repair);
    assertThat(unpick.get(field, key)).as("in the end").isEqualTo(inTheEnd);
  }

  private void spoil(String order) {
    bot.set(PRICE, order + "/1", 99L);
    ann.call(CHECKOUT, new In(order, 0));
  }

  @Test
  void whatTheBankCannotReachIsPublished() {
    bot.set(RATE, "a", 9L);
    ann.call(QUOTE, new In("a", 3));

    assertShows(POSTAGE, "a", 6, 6);
  }

  @Test
  void anOrdersLinesSwitchWhileItsTotalWaits() {
    spoil("a");

    RepairView repair = revokeWithoutTheBank();

    assertThat(unpick.get(PRICE, "a/1")).isEqualTo(10);
    assertThat(unpick.get(TOTAL, "a")).isEqualTo(99);
    finish(repair);
    assertThat(unpick.get(TOTAL, "a")).isEqualTo(10);
    assertThat(unpick.get(HELD, "a")).isZero();
  }

  @Test
  void aHeldActionThatIsReplayedLaterSeesTheCellsThatHaveSwitched() {
    bot.set(PRICE, "a/1", 20L);
    bot.call(INVOICE, new In("a", 1));
    ann.call(CHECKOUT, new In("a", 0));
    bot.call(INVOICE, new In("b", 99));
    bot.set(PRICE, "b/1", 20L);
    bot.set(HELD, "b", 0L);
    ann.call(CHECKOUT, new In("b", 0));

    RepairView repair = revokeWithoutTheBank();
    shop.restart();

    finish(repair);
    assertThat(List.of("a", "b")).allMatch(it -> Long.valueOf(10).equals(unpick.get(TOTAL, it)));
  }

  @Test
  void aHeldActionHoldsAllThatItsHandlerMayWriteUnderItsKey() {
    spoil("a");
    spoil("b");
    ann.call(DISCOUNT, new In("a", 7));

    RepairView repair = revokeWithoutTheBank();

    assertThat(unpick.get(PRICE, "a/1")).isEqualTo(99);
    assertThat(unpick.get(PRICE, "b/1")).isEqualTo(10);
    finish(repair);
    assertThat(unpick.get(PRICE, "a/1")).isEqualTo(7);
  }

  @Test
  void alsoIfItHasTouchedNoRowThere() {
    bot.set(LIMIT, "a", 500L);
    bot.set(PRICE, "a/1", 99L);
    ann.call(CAP, new In("a", 100));

    assertShows(PRICE, "a/1", 99, 0);
  }

  @Test
  void aFinalActionWaitsWhileItsCellCanChange() {
    bot.call(MOVE, new In("a", 10));
    bot.call(SEIZE, new In("a", 10));

    assertShows(STOCK, "a", 5, 5);
  }

  @Test
  void alsoThroughACallThatTheBankHasNeverMade() {
    bot.set(LIMIT, "a", 0L);
    ann.call(SEIZE, new In("a", 2));
    bot.call(MOVE, new In("a", 10));

    assertShows(STOCK, "a", 15, 3);
  }

  private void quoteSoThatOnlyTheReplayNeedsTheBank() {
    ann.set(RATE, "a", 0L);
    bot.set(RATE, "a", 9L);
    ann.call(QUOTE, new In("a", 1));
  }

  @Test
  void aReplayThatWaitsForTheBankHoldsOnlyItsOwnOutputs() {
    quoteSoThatOnlyTheReplayNeedsTheBank();
    bot.set(VISITS, "a", 9L);

    RepairView repair = revokeWithoutTheBank();

    assertThat(unpick.get(VISITS, "a")).isZero();
    assertThat(unpick.get(POSTAGE, "a")).isEqualTo(9);
    finish(repair);
    assertThat(unpick.get(POSTAGE, "a")).isEqualTo(50);
  }

  @Test
  void whatOnlyAReplayReadsCountsToo() {
    quoteSoThatOnlyTheReplayNeedsTheBank();
    bot.set(VISITS, "b", 9L);
    ann.cite(ann.readRow(ORDERS, "a", "postage").receipt()).call(VISIT, new In("b", 1));

    assertShows(VISITS, "b", 10, 1);
  }

  @Test
  void aReplayWaitsIfItsAuthorHadReadWhatTheBankCanChange() {
    bot.set(LIMIT, "a", 500L);
    bot.set(RATE, "a", 9L);
    ann.cite(ann.readRow(ACCOUNTS, "a").receipt()).call(QUOTE, new In("a", 1));

    assertShows(POSTAGE, "a", 9, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMessageThatIsOnItsWayHoldsItsReceiver(boolean unheard) {
    bot.set(RATE, "a", 9L);
    bot.set(VISITS, "a", 9L);
    ann.cite(ann.readRow(TARIFFS, "a").receipt()).call(VISIT, new In("a", 1));
    Network.Hold notices =
        unpick
            .cluster()
            .network()
            .hold((from, to) -> (from == 3 && to == 1) || (unheard && from == 1 && to == 0));

    RepairView repair = revokeWithoutTheBank();

    assertThat(unpick.get(VISITS, "a")).isEqualTo(10);
    notices.release();
    finish(repair);
  }

  private static void send(Group to, Endpoint<In> endpoint, List<Reply> replies) {
    String input = Json.write(new In("a", 1));
    to.submit(
        new Command.Invoke(Caller.of("ann"), "", endpoint.name(), input, List.of()), replies::add);
  }

  /** Sends a request every 2 ms, and returns the replies. */
  private List<Reply> keepCalling(Group group, Endpoint<In> endpoint, int times) {
    var replies = new ArrayList<Reply>();
    for (int time = 0; time < times; time++) {
      send(group, endpoint, replies);
      run(2);
    }
    run(100);
    return replies;
  }

  @Test
  void aBusyCellIsFencedUntilItHasSwitched() {
    spoil("a");
    bot.set(VISITS, "a", 1_000_000L);
    bank.stop(0);
    RepairView repair = unpick.startRevoking("bot");

    long visits =
        keepCalling(shop, VISIT, 1500).stream().filter(Reply.Done.class::isInstance).count();

    assertThat(visits).isBetween(1300L, 1499L);
    assertThat(unpick.get(VISITS, "a")).isEqualTo(visits);
    finish(repair);
    assertThat(unpick.get(VISITS, "a")).isEqualTo(visits);
  }

  @Test
  void callsThatPiledUpDoNotKeepAFinalKeyFromSwitchingWhileAnotherServiceIsAway() {
    bot.set(HELD, "a", 7L);
    bot.call(MOVE, new In("a", 10));
    bot.set(LIMIT, "a", 500L);
    RepairView repair = unpick.plan("bot");
    shop.holdRepair(true);
    unpick.order(new Control.Apply(unpick.author(), repair.id(), null));
    run(300);
    assertThat(unpick.get(LIMIT, "a")).isEqualTo(50);
    delayJobs(_ -> 200_000);
    shop.stop(0);
    send(bank, INVOICE, new ArrayList<>());
    shop.holdRepair(true);
    Network.Hold calls = unpick.cluster().network().hold((from, to) -> from == 2 && to == 1);
    run(10);
    bank.stop(0);
    shop.start();
    run(2000);

    calls.release();
    run(10);
    shop.holdRepair(false);
    run(2000);

    assertThat(unpick.get(STOCK, "a")).isEqualTo(5);
    assertThat(unpick.show(repair).fences()).isEqualTo(1);
    finish(repair);
  }

  @Test
  void aHeldCellIsNeverFenced() {
    bot.set(PRICE, "a/1", 20L);
    ann.call(CHECKOUT, new In("a", 0));
    RepairView repair = revokeWithoutTheBank();

    assertThat(keepCalling(shop, CHECKOUT, 500))
        .hasSize(500)
        .hasOnlyElementsOfType(Reply.Done.class);
    finish(repair);
  }

  @Test
  void aPlanIsDraftedWithoutTheBankAndSaysWhatWaitsOnceItIsApplied() {
    spoil("a");
    bank.stop(0);
    var all = new Ruling.Revoke("bot", 0, Long.MAX_VALUE);
    RepairView plan = unpick.order(new Control.Revoke(unpick.author(), List.of(all), false));
    run(2000);

    assertThat(unpick.show(plan).lacksOnlyTheAbsent()).isTrue();
    assertThat(unpick.get(PRICE, "a/1")).isEqualTo(99);
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    run(1000);
    assertThat(unpick.show(plan).outage())
        .isEqualTo(
            new RepairView.Outage(
                List.of("bank/0"),
                true,
                List.of("shop.orders.held", "shop.orders.total", "shop.orders.stock"),
                false));
    finish(plan);
    assertThat(unpick.show(plan).outage()).isNull();
  }

  @Test
  void aWriteCountsThatComesWhileItsCellsSwitchIsWorkedOut() {
    spoil("a");
    bot.set(VISITS, "a", 9L);
    bank.stop(0);
    RepairView repair = unpick.startRevoking("bot");
    run(50);
    var replies = new ArrayList<Reply>();
    delayJobs(
        _ -> {
          unpick.cluster().setConditions(Conditions.CALM);
          unpick.cluster().timeline().after(0, () -> send(shop, VISIT, replies));
          return 50_000;
        });
    run(3000);

    assertThat(replies).hasExactlyElementsOfTypes(Reply.Done.class);
    assertThat(unpick.get(VISITS, "a")).isEqualTo(1);
    finish(repair);
  }

  @Test
  void aServiceWithNoPartInTheRepairMayReadAHeldCell() {
    spoil("a");
    RepairView repair = revokeWithoutTheBank();

    List<Reply> replies = keepCalling(unpick.cluster().group(3), INSURE, 20);

    assertThat(replies.getLast()).isInstanceOf(Reply.Done.class);
    finish(repair);
    assertThat(unpick.get(INSURED, "a")).isEqualTo(10);
  }

  @Test
  void aStopTakesBackWhatWasPublishedInTheOutage() {
    spoil("a");
    RepairView repair = revokeWithoutTheBank();
    unpick.cluster().group(Catalog.COORDINATOR).restart();

    RepairView stopped = unpick.order(new Control.Stop(unpick.author(), repair.id()));

    assertThat(stopped.state()).isEqualTo(RepairView.State.STOPPING);
    bank.start();
    unpick.await(repair, RepairView.State.STOPPED);
    assertThat(unpick.get(PRICE, "a/1")).isEqualTo(99);
  }

  @Test
  void anActionThatWasPublishedIsNotJudgedAgainWhenLaterDamagePassesIt() {
    ActionId invoice = ann.call(INVOICE, new In("a", 99)).action();
    ActionId checkout = ann.call(CHECKOUT, new In("a", 0)).action();
    List<Ruling.Verdict> undo =
        Stream.of(invoice, checkout)
            .map(it -> new Ruling.Verdict(it, Ruling.Choice.UNDO, "", 0))
            .toList();
    bank.stop(0);

    RepairView repair = unpick.order(new Control.Decide(unpick.author(), null, undo));
    run(3000);

    assertThat(unpick.revised()).containsOnlyKeys(checkout);
    finish(repair);
  }

  @Test
  void aNewLeaderDoesNotWaitForAPeerThatTookItsMessagesAndFinished() {
    bot.set(RATE, "a", 9L);
    ann.call(QUOTE, new In("a", 3));
    bot.set(LIMIT, "a", 500L);
    delayJobs(group -> group == bank.number() ? 1_000_000 : 0);
    RepairView repair = unpick.startRevoking("bot");
    while (Long.valueOf(9).equals(unpick.get(RATE, "a"))) {
      run(100);
    }
    run(100);
    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.APPLYING);
    Group post = unpick.cluster().group(3);
    keepCalling(post, INSURE, 1);

    shop.stop(0);
    post.restart();
    run(5000);

    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.DONE);
  }

  @Test
  void aNewCoordinatorKnowsWhatTheBankMayCall() {
    bot.set(VISITS, "a", 9L);
    run(1000);
    bank.stop(0);
    unpick.cluster().group(Catalog.COORDINATOR).restart();

    assertShows(VISITS, "a", 0, 0);
  }

  @Test
  void aLeaderWithAnOlderClusterFileNeedNotKnowEveryAbsentService() {
    bot.set(VISITS, "a", 9L);
    unpick.cluster().deploy(catalog(bank(), 1).add(Service.named("newcomer").build(), 1));
    unpick.cluster().coordinator().restart();
    run(2000);
    unpick.cluster().group(4).stop(0);

    assertShows(VISITS, "a", 0, 0);
  }

  @Test
  void codeThatOnceDeclaredNothingCountsOnlyForRepairsThatReachItsTime() {
    unpick.deploy(shop(), bank().handler(handler(MEDDLE, (_, _) -> {})).build(), post());
    run(1000);
    unpick.deploy(shop(), bank().build(), post());
    run(5000);
    var lately = new Ruling.Revoke("eve", unpick.cluster().timeline().now(), Long.MAX_VALUE);
    bot.set(VISITS, "a", 9L);
    unpick.as("eve").set(VISITS, "b", 9L);

    assertShows(VISITS, "a", 9, 0);
    bank.stop(0);
    unpick.order(new Control.Revoke(unpick.author(), List.of(lately), true));
    run(3000);
    assertThat(unpick.get(VISITS, "b")).isZero();
  }

  @Test
  void codeThatCallsMoreRunsOnlyOnceTheCoordinatorKnows() {
    var meddle = handler(MEDDLE, (it, in) -> it.call("visit", VISIT, in)).calls(VISIT);
    Network.Hold reports = unpick.cluster().network().hold((from, to) -> from == 2 && to == 0);
    unpick.cluster().deploy(catalog(bank().handler(meddle), 2));
    bank.restart();
    run(2000);
    var replies = new ArrayList<Reply>();

    send(bank, MEDDLE, replies);
    reports.release();
    run(2000);
    send(bank, MEDDLE, replies);
    run(100);

    assertThat(replies).hasExactlyElementsOfTypes(Reply.Refused.class, Reply.Done.class);
  }
}
