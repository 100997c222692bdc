package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Decision;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every group goes back to a backup, and neither the clients nor the receivers do. */
final class RestoreTest extends RestoredBank {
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
    assertThat(open()).map(Decision::group).containsExactly("maybe-sent:bank:wire");
    answer("send", null);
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
  void onceItsKeysHaveExpiredOnlyEarlierEffectsAreAskedAbout_alsoIfTheLossIsClosed() {
    request("pay", "day-1");
    backUp();
    restore();

    closeTheLoss();
    unpick.advance(Limits.IDEMPOTENCY_LIFETIME);
    request("pay", "day-2");
    assertThat(unpick.receivers().standing(WIRE)).hasSize(2);

    unpick.revoke("clerk");
    assertThat(unpick.receivers().standing(WIRE)).hasSize(1);
    answer("send", null);
    assertThat(unpick.receivers().standing(WIRE)).isEmpty();
  }

  @Test
  void aServiceThatIsFirstDeployedAfterARestoreMayHaveRunBefore() {
    long cut = unpick.cluster().timeline().now();
    unpick.advance(Duration.ofMinutes(1));
    restoreTo(cut);
    unpick.advance(Duration.ofSeconds(5));
    release();
    closeTheLoss();
    var pay = new Endpoint<>("payroll", "pay", Sum.class, "account");
    var wage = EffectKind.through("bank", "wage", Sum.class);
    Handler<Sum> paying =
        Handler.answering(
            pay,
            1,
            (on, sum) -> {
              on.effect("it", wage, "ann", sum);
              return on.serial("slips", "n");
            });

    MemoryCluster cluster = unpick.cluster();
    cluster.deploy(
        cluster.catalog().add(Service.named("payroll").effect(wage).handler(paying).build(), 1));
    cluster.groups().forEach(Group::restart);
    unpick.advance(Duration.ofSeconds(5));
    String input = Json.write(new Sum("ann", 5));
    var repeat = new Command.Invoke(Caller.of("clerk"), "may", "pay", input, List.of());
    Reply.Done done = unpick.send("payroll", "ann", repeat, Reply.Done.class);
    unpick.advance(Duration.ofSeconds(5));

    assertThat(Long.parseLong(done.answer())).isGreaterThan(60 * 100_000);
    assertThat(unpick.receivers().standing(wage)).isEmpty();
    answer("lost", null);
    assertThat(unpick.receivers().standing(wage)).hasSize(1);
    closeTheLoss();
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
}
