package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.Settings;
import dev.unpick.core.coordinator.OrdersAfterCut;
import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.recovery.LaterOrders;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.DatedKeys;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.RestoreCommand;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Selector;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.RestoreStatus;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every group goes back to a backup, and neither the clients nor the receivers do. */
final class RestoreTest {
  record Sum(String account, long amount) {}

  private static final Endpoint<Sum> PAY = new Endpoint<>("bank", "pay", Sum.class, "account");
  private static final Endpoint<Sum> ORDER = new Endpoint<>("bank", "order", Sum.class, "account");
  private static final Endpoint<Sum> BILL = new Endpoint<>("bank", "bill", Sum.class, "account");
  private static final Endpoint<Sum> RAISE = new Endpoint<>("bank", "raise", Sum.class, "account");
  private static final Endpoint<Sum> PAY_AT = new Endpoint<>("bank", "payAt", Sum.class, "account");
  private static final Endpoint<Sum> PAY_ANN =
      new Endpoint<>("bank", "payAnn", Sum.class, "account");
  private static final Table ACCOUNTS = Table.of("bank", "accounts");
  private static final Field<Long> LEVEL = ACCOUNTS.integer("level");
  private static final EffectKind<Sum> WIRE =
      EffectKind.through("wires", "wire", Sum.class).voidable().deduplicatedFor(Duration.ofDays(1));

  private static final RestoreCommand SHOW = new RestoreCommand.ShowRestore(null, 10);

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(
                  Service.named("bank")
                      .effect(WIRE)
                      .tables(ACCOUNTS)
                      .handler(
                          Handler.of(
                              RAISE,
                              1,
                              (c, sum) ->
                                  c.row(ACCOUNTS, sum.account).upsert().set(LEVEL, sum.amount)))
                      .handler(
                          Handler.of(
                              PAY_ANN,
                              1,
                              (c, sum) -> c.call("pay", PAY, new Sum("ann", sum.amount))))
                      .handler(Handler.of(PAY_AT, 1, RestoreTest::payAtLevel))
                      .handler(Handler.of(PAY, 1, (c, sum) -> c.effect("w", WIRE, "r", sum)))
                      .handler(Handler.of(ORDER, 1, (c, sum) -> c.call("pay", PAY, sum)))
                      .handler(
                          Handler.answering(
                              BILL, 1, (c, sum) -> new Sum(sum.account, c.serial("bills", "n"))))
                      .build(),
                  2),
          Settings.defaults("test"));

  private List<Group.Point> backup = List.of();

  @BeforeEach
  void beginWithABackup() {
    unpick.settle();
    backUp();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pay", "order"})
  void aRepeatedRequestPaysNobodyTwiceUnasked(String handler) {
    request(handler, "day-1");

    restore();
    request(handler, "day-1");

    assertThat(unpick.receivers().log()).hasSize(1);
    assertThat(open()).map(Decision::group).containsExactly("outcome-unknown:bank:wire");
  }

  @Test
  void itsFirstPaymentIsVoidedUnderTheKeyThatAPersonGives() {
    request("pay", "day-1");
    String first = unpick.receivers().log().getFirst().key();
    restore();
    request("pay", "day-1");
    answer("happened", null);
    closeTheLoss();

    unpick.revoke("clerk");
    assertThat(open()).map(Decision::group).containsExactly("key-unknown:bank:wire");
    answer("send", Json.MAPPER.createObjectNode().put("key", first));

    assertThat(unpick.receivers().standing(WIRE)).isEmpty();
  }

  @Test
  void aKeyThatWasMadeAfterTheRestoreNeedsNobody_unlessItsClockIsAhead() {
    String before = datedKey(Duration.ZERO);
    restore();

    request("pay", before);
    request("pay", datedKey(Duration.ofHours(1)));
    assertThat(unpick.receivers().log()).isEmpty();

    request("pay", datedKey(Duration.ZERO));
    assertThat(unpick.receivers().log()).hasSize(1);
  }

  @Test
  void closingTheLossLetsNoRepeatPayAgain() {
    request("pay", "day-1");
    restore();

    closeTheLoss();
    request("pay", "day-1");

    assertThat(unpick.receivers().log()).hasSize(1);
    assertThat(open()).map(Decision::group).containsExactly("outcome-unknown:bank:wire");
  }

  @Test
  void onceTheLossIsClosedAndItsKeysHaveExpiredNobodyIsAsked() {
    request("pay", "day-1");
    backUp();
    restore();

    closeTheLoss();
    unpick.advance(Limits.IDEMPOTENCY_LIFETIME);
    request("pay", "day-2");
    assertThat(unpick.receivers().standing(WIRE)).hasSize(2);

    unpick.revoke("clerk");
    assertThat(unpick.receivers().standing(WIRE)).isEmpty();
  }

  @Test
  void aKeyThatAPersonMayHaveReplacedIsNotRepeated() {
    unpick.receivers().behave(WIRE, _ -> Outcome.notSent("HTTP 429", 0));
    request("pay", "day-1");
    backUp();
    unpick.receivers().behave(WIRE, _ -> Outcome.done(""));
    unpick.advance(Duration.ofHours(2));

    restore();

    assertThat(open()).map(Decision::group).containsExactly("outcome-unknown:bank:wire");
  }

  @Test
  void noSerialNumberIsIssuedTwice_thoughOneBackupIsRestoredTwice() {
    var numbers = new ArrayList<Long>();
    for (int round = 0; round < 3; round++) {
      numbers.addAll(List.of(bill(), bill()));
      restore();
    }

    assertThat(numbers).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void anOpenEffectIsHeldAndListed_andLeavesOnceWhenItIsReleased() {
    restoreWithAnOpenPayment();

    assertThat(mayHaveLeft()).hasSize(1);
    assertThat(unpick.receivers().standing(WIRE)).isEmpty();
    unpick.cluster().groups().forEach(Group::restart);
    release();
    assertThat(unpick.receivers().standing(WIRE)).hasSize(1);
    assertThat(mayHaveLeft()).isEmpty();
  }

  @Test
  void itStaysListedWhileARepairWithdrawsIt() {
    restoreWithAnOpenPayment();
    var counts = new HashSet<Integer>();
    Group payer = unpick.cluster().partitionOf("bank", "ann");
    unpick
        .cluster()
        .onCommit(
            (_, _) ->
                unpick
                    .cluster()
                    .timeline()
                    .after(
                        0,
                        () ->
                            payer.submit(
                                SHOW,
                                reply ->
                                    counts.add(
                                        ((Reply.Restored) reply).effects().items().size()))));
    unpick.revoke("clerk");

    assertThat(counts).containsExactly(1);
  }

  @Test
  void soIsOneThatWasBeingWithdrawnAtTheCut() {
    unpick.receivers().behave(WIRE, _ -> Outcome.notSent("HTTP 429", 0));
    request("pay", "day-1");
    unpick.revoke("clerk");
    unpick.reinstate("clerk");

    var payloads = new HashSet<String>();
    for (long cut : cutsOfRevoking("clerk")) {
      restoreTo(cut);
      mayHaveLeft().forEach(effect -> payloads.add(effect.payload()));
    }
    assertThat(payloads).containsExactly(Json.write(new Sum("ann", 500)));
  }

  @Test
  void aPaymentThatWasMovingToAnotherActionAtTheCutIsNotSentAgainUnasked() {
    unpick.as("clerk").call(RAISE, new Sum("ann", 1));
    unpick.as("bot").call(RAISE, new Sum("ann", 2));
    unpick.as("clerk").call(PAY_AT, new Sum("ann", 1));
    unpick.as("clerk").call(PAY_AT, new Sum("ann", 2));
    unpick.settle();

    for (long cut : cutsOfRevoking("bot")) {
      restoreTo(cut);
      release();
      assertThat(unpick.receivers().log()).hasSize(1);
    }
  }

  @Test
  void theRedoOfManyPartitionsDoesNotBeginAnewForEach() {
    var catalog = new Catalog().add(Service.named("wide").build(), 100);
    var cluster = MemoryCluster.start(catalog, Settings.defaults("test"));
    cluster.timeline().runFor(Duration.ofMillis(500));
    var bytes = new LongAdder();
    var pings = new LongAdder();
    cluster
        .network()
        .setTap(
            (from, to, message) -> {
              bytes.add(from == Catalog.COORDINATOR ? message.length : 0);
              if (to != Catalog.COORDINATOR
                  && Envelope.CODEC.decode(message).frames().contains(new Frame.Ping())) {
                pings.increment();
              }
            });
    markRestored(cluster, cluster.timeline().now());
    for (Group group : cluster.groups()) {
      group.start();
      cluster.timeline().runFor(Duration.ofMillis(5));
    }
    cluster.timeline().runFor(Duration.ofSeconds(2));

    var redo =
        (Reply.Repairs)
            cluster.call(cluster.coordinator(), new Control.ListRepairs(Long.MAX_VALUE, 1));
    assertThat(redo.repairs().getFirst().doneMicros()).isPositive();
    assertThat(bytes.sum()).isLessThan(4_000_000);
    assertThat(pings.sum()).isLessThan(100);
  }

  @Test
  void aLostRevocationIsOfferedUntilOneInForceCoversIt() {
    Group coordinator = unpick.cluster().coordinator();
    var lost = new RestoreStatus.LaterRevocation("bot", true, null, null, null, 0);
    coordinator.stop(0);
    coordinator.markRestored(coordinator.commitTime(), lost);
    coordinator.start();
    Supplier<List<RestoreStatus.LaterRevocation>> offered =
        () -> ((Reply.Restored) unpick.cluster().call(coordinator, SHOW)).status().revocations();

    unpick.plan("bot");
    assertThat(offered.get()).containsExactly(lost);
    unpick.revoke("bot");
    assertThat(offered.get()).isEmpty();
  }

  @Test
  void anUnfinishedRevocationIsOfferedAsItWasGiven() {
    Group coordinator = unpick.cluster().coordinator();
    var cut = new OrdersAfterCut(coordinator.store());
    var only = new Selector(null, null, "bad");
    var order = new Ruling.Revoke("bot", 5, 9, null, null, null, null, only, null);
    unpick
        .cluster()
        .call(
            coordinator,
            new Control.Revoke(new Control.Author("olga", "r", ""), List.of(order), false));

    assertThat(cut.compare(coordinator.store()).result(0).revocations())
        .containsExactly(new RestoreStatus.LaterRevocation("bot", false, 5L, 9L, only, 0));
  }

  @Test
  void aPlanThatSurvivedCountsOnceItIsAppliedAgain() {
    unpick.plan("bot");
    Group coordinator = unpick.cluster().coordinator();
    coordinator.stop(0);
    coordinator.markRestored(
        coordinator.commitTime(),
        new RestoreStatus.LaterRevocation("bot", true, null, null, null, 1));
    coordinator.start();
    unpick.revoke("bot");

    assertThat(((Reply.Restored) unpick.cluster().call(coordinator, SHOW)).status().revocations())
        .isEmpty();
  }

  @Test
  void aPartitionThatWasEmptyAtTheCutSkipsOnlyTheNumbersThatItMayHaveIssued() {
    long lost = bill();
    for (Group group : unpick.cluster().groups()) {
      group.goBackTo(group.pointAt(0));
      group.markRestored(group.commitTime());
    }
    unpick.cluster().network().dropAll();
    unpick.cluster().groups().forEach(Group::start);

    assertThat(bill()).isBetween(lost + 1, 10_000_000_000L);
  }

  @Test
  void aSecondRestoreToALaterTimeGoesPastTheNumbersOfTheFirst() {
    bill();
    long early = unpick.cluster().timeline().now();
    unpick.advance(Duration.ofMinutes(10));
    bill();
    long late = unpick.cluster().timeline().now();
    // The same history in a second cluster, since going back forgets a log.
    var twin = new RestoreTest();
    twin.beginWithABackup();
    twin.bill();
    twin.unpick.advance(Duration.ofMinutes(10));

    twin.restoreTo(early);
    long issued = twin.bill();
    unpick.advance(Duration.ofMinutes(1));
    restoreTo(late);

    assertThat(bill()).isGreaterThan(issued);
  }

  @Test
  void whoWasRevokedAfterTheCutIsNeverServed_andOtherOrdersAreListed() {
    ActionId raised = unpick.as("clerk").call(RAISE, new Sum("ann", 1)).action();
    unpick.as("bot").call(RAISE, new Sum("bob", 2));
    Group coordinator = unpick.cluster().coordinator();
    long cut = unpick.cluster().timeline().now();
    var then = new OrdersAfterCut(coordinator.store());
    unpick.advance(Duration.ofSeconds(1));
    unpick.plan("bot");
    unpick.amend(Amendment.undo(raised));
    LaterOrders lost = loseOrders(then, cut);
    var write =
        new Command.Invoke(Caller.of("bot"), "", "raise", Json.write(new Sum("bob", 3)), List.of());
    Supplier<Reply> answer =
        () -> unpick.cluster().call(unpick.cluster().partitionOf("bank", "bob"), write);

    unpick.cluster().partitions().forEach(Group::start);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(30));
    assertThat(answer.get()).isInstanceOf(Reply.Refused.class);
    coordinator.start();
    unpick.advance(Duration.ofSeconds(3));
    assertThat(((Reply.Refused) answer.get()).problem()).isEqualTo(Problem.REVOKED);

    assertThat(lost.others()).first().asString().contains("ordered amend");
    assertThat(unpick.questions().getFirst().count()).isEqualTo(lost.others().size());
    assertThat(((Reply.Restored) unpick.cluster().call(coordinator, SHOW)).status().revocations())
        .hasSize(1);
    unpick.revoke("bot");
    assertThat(unpick.exists(ACCOUNTS, "bob")).isFalse();
    assertThat(((Reply.Restored) unpick.cluster().call(coordinator, SHOW)).status().revocations())
        .isEmpty();
  }

  @Test
  void whatAPersonHasPaidByHandSinceTheCutDoesNotLeaveAtTheRelease() {
    unpick.receivers().behave(WIRE, _ -> Outcome.notSent("HTTP 429", 0));
    request("pay", "day-1");
    long cut = unpick.cluster().timeline().now();
    var then = new OrdersAfterCut(unpick.cluster().coordinator().store());
    unpick.receivers().behave(WIRE, _ -> Outcome.refused("HTTP 400"));
    unpick.advance(Duration.ofSeconds(30));
    answer("happened", null);
    unpick.receivers().behave(WIRE, _ -> Outcome.done(""));

    LaterOrders lost = loseOrders(then, cut);
    unpick.cluster().groups().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(3));
    release();

    assertThat(lost.others()).singleElement().asString().contains("resolve happened");
    assertThat(unpick.receivers().standing(WIRE)).isEmpty();
    assertThat(open()).map(Decision::group).containsExactly("outcome-unknown:bank:wire");
  }

  @Test
  void aCalleeWhoseBackupEndedSoonerRunsItsLostCallAgain_andAsks() {
    String elsewhere =
        Stream.iterate("b", key -> key + "b")
            .filter(key -> Catalog.shard(key, 2) != Catalog.shard("ann", 2))
            .findFirst()
            .orElseThrow();
    Group callee = unpick.cluster().partitionOf("bank", "ann");
    long early = unpick.cluster().timeline().now();
    unpick.advance(Duration.ofSeconds(30));
    unpick.as("clerk").call(PAY_ANN, new Sum(elsewhere, 500));
    unpick.advance(Duration.ofSeconds(30));

    unpick.cluster().network().dropAll();
    for (Group group : unpick.cluster().groups()) {
      long cut = group.equals(callee) ? early : unpick.cluster().timeline().now();
      group.goBackTo(group.pointAt(cut));
      group.markRestored(cut, false, LaterOrders.NONE);
    }
    unpick.cluster().groups().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(3));
    release();

    assertThat(unpick.receivers().log()).hasSize(1);
    assertThat(open()).map(Decision::group).containsExactly("outcome-unknown:bank:wire");
  }

  @Test
  void oneOrderDoesNotPassForAnotherThatWasLost() {
    Group coordinator = unpick.cluster().coordinator();
    var first = new RestoreStatus.LaterRevocation("bot", false, 5L, 9L, null, 0);
    var second = new RestoreStatus.LaterRevocation("bot", false, 20L, 30L, null, 0);
    coordinator.stop(0);
    coordinator.markRestored(coordinator.commitTime(), first, second);
    coordinator.start();

    unpick.order(
        new Control.Revoke(unpick.author(), List.of(new Ruling.Revoke("bot", 5, 9)), false));

    assertThat(((Reply.Restored) unpick.cluster().call(coordinator, SHOW)).status().revocations())
        .containsExactly(second);
  }

  @Test
  void noIdIsIssuedAgain_thoughPositionsAreFarAheadOfTheClocks() {
    Group bank = unpick.cluster().partitionOf("bank", "ann");
    bank.skew(Duration.ofMinutes(9));
    unpick.as("clerk").call(RAISE, new Sum("ann", 1));
    bank.skew(Duration.ZERO);
    var timeline = unpick.cluster().timeline();
    long cut = bank.commitTime();
    var ids = new ArrayList<ActionId>();
    for (int restore = 0; restore < 2; restore++) {
      timeline.runFor(Duration.of(10_000_000 - timeline.now() % 10_000_000, ChronoUnit.MICROS));
      restoreTo(cut);
      ids.add(unpick.as("clerk").call(RAISE, new Sum("ann", 2 + restore)).action());
    }

    KnownBug.stillBreaks(() -> assertThat(ids).doesNotHaveDuplicates());
  }

  @Test
  void anIdThatIsIssuedAgainHasAnotherKey() {
    Group bank = unpick.cluster().partitionOf("bank", "ann");
    bank.skew(Duration.ofMinutes(9));
    unpick.as("clerk").call(RAISE, new Sum("ann", 1));
    bank.skew(Duration.ZERO);
    var timeline = unpick.cluster().timeline();
    long cut = bank.commitTime();

    for (int restore = 0; restore < 2; restore++) {
      timeline.runFor(Duration.of(10_000_000 - timeline.now() % 10_000_000, ChronoUnit.MICROS));
      restoreTo(cut);
      request("pay", "");
      release();
    }

    assertThat(unpick.receivers().standing(WIRE)).hasSize(2);
    closeTheLoss();
    unpick.cluster().groups().forEach(Group::restart);
    unpick.revoke("clerk");
    assertThat(unpick.receivers().standing(WIRE)).hasSize(1);
  }

  @Test
  void aReceiptForALostWriteIsStale_thoughItsClockWasAhead() {
    unpick.as("clerk").call(RAISE, new Sum("ann", 1));
    backUp();
    Group bank = unpick.cluster().partitionOf("bank", "ann");
    bank.skew(Duration.ofSeconds(40));
    unpick.as("clerk").call(RAISE, new Sum("ann", 2));
    Receipt lost = receipt();
    bank.skew(Duration.ZERO);
    unpick.cluster().network().dropAll();
    restore();
    assertThat(cite(receipt())).isInstanceOf(Reply.Done.class);
    unpick.advance(Duration.ofSeconds(40));

    assertThat(cite(lost))
        .isInstanceOfSatisfying(
            Reply.Refused.class, it -> assertThat(it.problem()).isEqualTo(Problem.STALE_RECEIPT));
  }

  @Test
  void aVoidThatOnlyALostRepairHadSentIsAskedAbout() {
    request("pay", "day-1");
    backUp();
    unpick.revoke("clerk");
    restore();
    assertThat(unpick.receivers().standing(WIRE)).isEmpty();

    KnownBug.stillBreaks(() -> assertThat(open()).isNotEmpty());
  }

  private static void payAtLevel(Context context, Sum level) {
    if (context.row(ACCOUNTS, level.account).get(LEVEL) == level.amount) {
      context.effect("w", WIRE, "r", new Sum(level.account, 500));
    }
  }

  /** The latest first, so that each can be restored in turn. */
  private List<Long> cutsOfRevoking(String principal) {
    var cuts = new TreeSet<Long>();
    unpick.cluster().onCommit((group, _) -> cuts.add(unpick.cluster().group(group).commitTime()));
    unpick.revoke(principal);
    return List.copyOf(cuts.reversed());
  }

  private LaterOrders loseOrders(OrdersAfterCut then, long cut) {
    LaterOrders lost = then.compare(unpick.cluster().coordinator().store()).result(cut);
    unpick.cluster().network().dropAll();
    for (Group group : unpick.cluster().groups()) {
      group.goBackTo(group.pointAt(cut));
      group.markRestored(cut, lost);
    }
    return lost;
  }

  private Receipt receipt() {
    var get = new Command.Get("accounts", "ann", List.of());
    return unpick.send("bank", "ann", get, Reply.Read.class).receipt();
  }

  private Reply cite(Receipt read) {
    var write =
        new Command.Invoke(
            Caller.of("clerk"), "", "raise", Json.write(new Sum("bob", 3)), List.of(read));
    return unpick.cluster().call(unpick.cluster().partitionOf("bank", "bob"), write);
  }

  private void release() {
    unpick
        .cluster()
        .groups()
        .forEach(it -> unpick.cluster().call(it, new RestoreCommand.ReleaseRestore()));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(30));
  }

  private void restoreWithAnOpenPayment() {
    unpick.receivers().behave(WIRE, _ -> Outcome.notSent("HTTP 429", 0));
    request("pay", "day-1");
    unpick.receivers().behave(WIRE, _ -> Outcome.done(""));
    restoreTo(unpick.cluster().timeline().now());
    unpick.advance(Duration.ofSeconds(10));
  }

  private void restoreTo(long cut) {
    markRestored(unpick.cluster(), cut);
    unpick.cluster().groups().forEach(Group::start);
  }

  private static void markRestored(MemoryCluster cluster, long cut) {
    cluster.network().dropAll();
    for (Group group : cluster.groups()) {
      group.goBackTo(group.pointAt(cut));
      group.markRestored(cut);
    }
  }

  private List<RestoreStatus.OpenEffect> mayHaveLeft() {
    Reply reply = unpick.cluster().call(unpick.cluster().partitionOf("bank", "ann"), SHOW);
    return ((Reply.Restored) reply).effects().items();
  }

  private long bill() {
    return Json.read(unpick.as("till").call(BILL, new Sum("ann", 0)).answer(), Sum.class).amount;
  }

  private void request(String handler, String key) {
    String input = Json.write(new Sum("ann", 500));
    var command = new Command.Invoke(Caller.of("clerk"), key, handler, input, List.of());
    unpick.send("bank", "ann", command, Reply.Done.class);
    unpick.advance(Duration.ofSeconds(1));
  }

  private String datedKey(Duration ahead) {
    long now = unpick.cluster().timeline().now();
    return DatedKeys.of(Instant.EPOCH.plus(now, ChronoUnit.MICROS).plus(ahead), "k");
  }

  private void backUp() {
    backup = unpick.cluster().groups().stream().map(Group::point).toList();
  }

  private void restore() {
    for (Group group : unpick.cluster().groups()) {
      group.resumeFrom(backup.get(group.number()));
    }
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    unpick.cluster().groups().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(3));
  }

  private void closeTheLoss() {
    assertThat(unpick.questions()).map(Question::kind).containsExactly(Question.Kind.HISTORY_LOST);
    unpick.close(unpick.questions().getFirst());
  }

  private List<Decision> open() {
    return Page.all(paging -> inspector().decisions(DecisionFilter.OPEN, paging));
  }

  private void answer(String choice, @Nullable ObjectNode input) {
    Decision asked = open().getFirst();
    var order = DecisionOrder.of(choice, "checked", List.of(asked.id())).asSeen(asked.seen());
    inspector().decide(order.withInput(input));
    unpick.advance(Duration.ofSeconds(1));
  }

  private Inspection inspector() {
    return unpick.cluster().inspector(Viewer.operator("operator"));
  }
}
