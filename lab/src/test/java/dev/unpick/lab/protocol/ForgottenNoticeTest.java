package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Limits;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Status;
import dev.unpick.sdk.Endpoint;
import dev.unpick.testkit.Network;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A partition stores only the notices that it needs, and no read slips through where it did not.
 */
final class ForgottenNoticeTest extends ThreeDepots {
  private static final Duration LONG_AGO =
      Duration.of(2 * Limits.LOOKUP_AGE_MICROS, ChronoUnit.MICROS);

  @BeforeEach
  void theSouthReadsTheNorthsTable_butNotTheRowThatGoesBad() {
    ann.call(south.fetch, new Depot.Via("b", north.name));
    ann.cite(ann.readRow(north.bin, "b", "value").receipt()).set(south.value, "b", 1L);
    unpick.settleAfterEachWrite(false);
  }

  @Test
  void noticesOfRowsThatWereNeverReadHereAreNotStored() {
    int rows = 200;
    for (int row = 0; row < rows; row++) {
      ann.insert(north.bin, "r" + row, Map.of("value", 1));
      bot.set(north.value, "r" + row, 9L);
      ann.set(north.value, "r" + row, 2L);
    }
    unpick.advance(LONG_AGO);
    var puts = new AtomicInteger();
    cluster.onCommit(
        (group, batch) -> puts.addAndGet(group == group(south).number() ? batch.puts().size() : 0));

    unpick.plan("bot");

    assertThat(puts).hasValueLessThan(rows / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReceiptThatIsCitedAfterItsNoticeWasForgottenIsStillCaught(boolean underANewLeader) {
    Receipt stale = staleReceipt();
    RepairView plan = unpick.plan("bot");
    if (underANewLeader) {
      group(south).restart();
    }

    Reply.Done edit = ann.cite(stale).set(south.value, "a", 9L);
    unpick.apply(plan);

    assertThat(unpick.status(edit.action())).contains(Status.AWAITING_DECISION);
  }

  @Test
  void aReceiptIsStillCaughtOnceAKeptNoticeHasGoneUnread() {
    bot.set(north.value, "a", 9L);
    Receipt stale = receiptFrom(north);
    RepairView plan = unpick.plan("bot");
    pass(LONG_AGO.toMillis());
    unpick.as("clerk").set(south.value, "b", 2L); // A quiet partition's clock stands still.
    pass(100);

    Reply.Done edit = ann.cite(stale).set(south.value, "a", 9L);
    unpick.apply(plan);

    assertThat(unpick.status(edit.action())).contains(Status.AWAITING_DECISION);
  }

  @Test
  void aNoticeIsKeptWhileAReceiptThatItsSourceHasPassedWaitsToCommit() {
    Receipt stale = staleReceipt();
    // After any repair, older receipts are checked with their source.
    unpick.revoke("nobody");
    var slow = new SlowRequest(south.put, amount(9), stale);

    Reply.Done done = slow.commitDuringARepair();

    assertThat(unpick.status(done.action())).contains(Status.AWAITING_DECISION);
  }

  @Test
  void aNoticeIsKeptWhileALookUpMayBeWaitingToCommit() {
    bot.set(north.value, "a", 9L);
    var slow = new SlowRequest(south.fetch, via(north));
    ann.set(north.value, "a", 2L);

    slow.commitDuringARepair();

    assertThat(unpick.get(south.copy, "a")).isEqualTo(1);
  }

  @Test
  void aNoticeCorrectsAnAnswerThatNoDraftHasUsedYet() {
    bot.set(north.value, "a", 9L);
    bot.set(south.value, "a", 0L);
    ann.call(south.fetchIfPositive, via(north));
    pass(10);
    ann.set(north.value, "a", 2L);
    unpick.advance(LONG_AGO);
    group(north).holdRepair(true);
    RepairView repair = unpick.startRevoking("bot");
    pass(500);

    group(north).holdRepair(false);
    unpick.finish(repair);

    assertThat(unpick.get(south.copy, "a")).isEqualTo(1);
  }

  @Test
  void aRedraftThatComesToNeedAForgottenNoticeAsks() {
    bot.set(north.value, "a", 9L);
    bot.set(east.value, "a", 0L);
    ann.call(south.put, amount(0));
    ann.call(east.forward, via(south));
    pass(10);
    ann.call(south.fetchIfPositive, via(north));
    pass(10);
    ann.set(north.value, "a", 2L);
    unpick.advance(LONG_AGO);
    Network.Hold amendment = cut(group(east), group(south));
    RepairView repair = unpick.startRevoking("bot");
    pass(500);

    amendment.release();
    unpick.finish(repair);

    assertThat(unpick.get(south.copy, "a")).isEqualTo(1);
  }

  /** For a bad value that was overwritten long ago. */
  private Receipt staleReceipt() {
    bot.set(north.value, "a", 9L);
    Receipt receipt = receiptFrom(north);
    ann.set(north.value, "a", 2L);
    unpick.advance(LONG_AGO);
    return receipt;
  }

  private Receipt receiptFrom(Depot depot) {
    return unpick.as("reader").readRow(depot.bin, "a", "value").receipt();
  }

  /** It has heard from the north, and waits for the east to check one more receipt. */
  private final class SlowRequest {
    private final Network.Hold check = cut(group(east), group(south));
    private final List<Reply> replies = new ArrayList<>();

    <I extends Record> SlowRequest(Endpoint<I> endpoint, I input, Receipt... cited) {
      var receipts = new ArrayList<>(List.of(cited));
      receipts.add(receiptFrom(east));
      group(south)
          .submit(invocation(endpoint, input, receipts.toArray(Receipt[]::new)), replies::add);
      pass(100);
    }

    Reply.Done commitDuringARepair() {
      RepairView plan = unpick.plan("bot");
      assertThat(replies).isEmpty();
      check.release();
      pass(100);
      unpick.apply(plan);
      return (Reply.Done) replies.getFirst();
    }
  }
}
