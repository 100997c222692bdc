package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.view.DecisionFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition goes on from the replica of a leader that was cut off, and went on alone. */
final class ReplacedLeaderTest {
  private final TillAndLedger shop = new TillAndLedger();
  private final TestCluster unpick = shop.unpick;

  @BeforeEach
  void sellSome() {
    shop.sell("clerk", "ab");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsLastCallsRun_andThoseOfItsLostSuccessorAreUndone(boolean isTold) {
    MemoryCluster cluster = unpick.cluster();
    shop.till.submit(sale("bob", "v"), _ -> {});
    cluster.timeline().runFor(Duration.ofMillis(20));
    Group.StrayLog stray = shop.till.strand(Duration.ofMinutes(1));
    shop.till.submitToDeposed(sale("bob", "w"), _ -> {}); // Below the committed ceiling.
    cluster.timeline().runFor(Duration.ofSeconds(2));
    for (String item : List.of("c", "d", "e")) {
      cluster.timeline().runFor(Duration.ofMillis(400));
      shop.till.submit(sale("ann", item), _ -> {});
    }
    cluster.timeline().runFor(Duration.ofMillis(400));
    shop.till.submitToDeposed(sale("bob", "x"), _ -> {});
    cluster.timeline().runFor(Duration.ofMillis(10));
    assertThat(shop.posted()).isEqualTo("abcde");

    resumeFrom(stray, isTold);

    assertBothHold("ab");
    assertThat(shop.posted("bob")).isEqualTo("vwx");
  }

  /** Some rules for telling leaders apart come round again after so many. */
  @ParameterizedTest
  @ValueSource(ints = {0, 14, 15, 16, 31})
  void alsoIfBothRanAnActionInTheSameMicrosecond(int furtherLeaders) {
    MemoryCluster cluster = unpick.cluster();
    Group.StrayLog stray = shop.till.strand(Duration.ofMinutes(1));
    for (int leader = 0; leader < furtherLeaders; leader++) {
      cluster.timeline().runFor(Duration.ofMillis(500));
      shop.till.depose(0, Duration.ZERO);
    }
    cluster.timeline().runFor(Duration.ofSeconds(1));
    shop.till.submit(sale("ann", "c"), _ -> {});
    shop.till.submitToDeposed(sale("bob", "x"), _ -> {});
    cluster.timeline().runFor(Duration.ofSeconds(1));
    assertThat(shop.posted()).isEqualTo("abc");

    resumeFrom(stray, true);

    assertThat(shop.posted("bob")).isEqualTo("x");
    assertBothHold("ab");
    assertThat(unpick.decisions()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aRequestThatBothLeadersRanPaysNoSecondTime(Evidence evidence) {
    runOnBothLeaders(tip(), tip(), evidence);
    unpick.advance(Duration.ofMinutes(2));

    assertThat(unpick.receivers().standing(TillAndLedger.TIP)).hasSize(1);
    assertThat(inspector().decisionGroups(DecisionFilter.OPEN))
        .singleElement()
        .asString()
        .contains("may have run before");
  }

  @ParameterizedTest
  @EnumSource
  void norDoesItsCall(Evidence evidence) {
    runOnBothLeaders(sale("ann", "Z"), sale("ann", "Z"), evidence);
    unpick.advance(Duration.ofMinutes(2));

    assertBothHold("abZ");
    assertThat(unpick.receivers().sent(TillAndLedger.PAYMENT)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 1", "true, 20", "false, 20"})
  void theyIssueNoSerialNumberTwice(boolean isTold, int billsBefore) {
    for (int bill = 0; bill < billsBefore; bill++) {
      unpick.as("clerk").call(TillAndLedger.BILL, new TillAndLedger.Sale("eve", ""));
    }
    var numbers = new ArrayList<Long>();
    unpick
        .cluster()
        .onCommit(
            (_, batch) ->
                batch.records().stream()
                    .flatMap(it -> HistoryCodec.ACTION.decode(it.bytes()).run().serials().stream())
                    .forEach(serial -> numbers.add(serial.number())));

    Group.StrayLog stray = shop.till.strand(Duration.ofMinutes(1));
    for (int bill = 0; bill < 50; bill++) {
      shop.till.submitToDeposed(bill("ann"), _ -> {});
      shop.till.submit(bill("bob"), _ -> {});
    }
    unpick.advance(Duration.ofSeconds(1));
    resumeFrom(stray, isTold);
    unpick.as("clerk").call(TillAndLedger.BILL, new TillAndLedger.Sale("eve", ""));

    assertThat(numbers).hasSizeGreaterThan(50).doesNotHaveDuplicates();
    assertThat(shop.sold().contains("#")).as("the old leader billed").isEqualTo(billsBefore > 1);
  }

  /** What shows the next leader that its predecessor may have been replaced. */
  enum Evidence {
    RESUME,
    PEERS,
    BOTH
  }

  private void runOnBothLeaders(Command atReplaced, Command atSuccessor, Evidence evidence) {
    Group.Point coordinator = shop.coordinator.point();
    Group.Point ledger = shop.ledger.point();
    Group.StrayLog stray = shop.till.strand(Duration.ofMinutes(1));
    unpick.advance(Duration.ofSeconds(1));
    shop.till.submitToDeposed(atReplaced, _ -> {});
    unpick.advance(Duration.ofSeconds(1));
    shop.till.submit(atSuccessor, _ -> {});
    unpick.advance(Duration.ofSeconds(1));
    if (evidence == Evidence.RESUME) {
      shop.coordinator.resumeFrom(coordinator);
      shop.ledger.resumeFrom(ledger);
    }
    resumeFrom(stray, evidence != Evidence.PEERS);
  }

  private void resumeFrom(Group.StrayLog stray, boolean isTold) {
    if (isTold) {
      shop.till.resumeFrom(stray.point());
    } else {
      shop.till.goBackTo(stray.point());
    }
    stray.commitTheRest();
    unpick.advance(Duration.ofSeconds(4));
    unpick.cluster().groups().stream().filter(group -> !group.isUp()).forEach(Group::start);
    unpick.advance(Duration.ofSeconds(4));
  }

  private Inspection inspector() {
    return unpick.cluster().inspector(Viewer.operator("ops"));
  }

  private static Command bill(String customer) {
    String input = Json.write(new TillAndLedger.Sale(customer, ""));
    return new Command.Invoke(Caller.of("clerk"), "", "bill", input, List.of());
  }

  private static Command tip() {
    String input = Json.write(new TillAndLedger.Sale("ann", "T"));
    return new Command.Invoke(Caller.of("clerk"), "once", "tip", input, List.of());
  }

  /** That is below the ceiling from which its successor starts, and so before the lost time. */
  @Test
  void soDoThoseThatItMadeJustAfterItWasCutOff() {
    MemoryCluster cluster = unpick.cluster();
    shop.till.submit(sale("ann", "c"), _ -> {});
    cluster.timeline().runFor(Duration.ofMillis(10));
    Group.StrayLog stray = shop.till.strand(Duration.ofMinutes(1));
    shop.till.submitToDeposed(sale("bob", "x"), _ -> {});
    cluster.timeline().runFor(Duration.ofSeconds(2));
    shop.till.submit(sale("ann", "d"), _ -> {});
    cluster.timeline().runFor(Duration.ofMillis(400));

    resumeFrom(stray, true);
    String posted = shop.posted("bob");

    // Its amendment would wait for ever for a call that had been skipped.
    assertThat(unpick.revoke("clerk").state()).isEqualTo(RepairView.State.DONE);
    assertThat(posted).isEqualTo("x");
  }

  private static Command sale(String customer, String item) {
    String input = Json.write(new TillAndLedger.Sale(customer, item));
    return new Command.Invoke(Caller.of("clerk"), "", "sell", input, List.of());
  }

  private void assertBothHold(String items) {
    unpick.advance(Duration.ofSeconds(2));
    unpick.settle();
    assertThat(shop.sold()).isEqualTo(items);
    assertThat(shop.posted()).isEqualTo(items);
  }
}
