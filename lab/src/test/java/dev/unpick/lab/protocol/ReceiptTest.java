package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.testkit.Conditions;
import dev.unpick.testkit.Network;
import dev.unpick.testkit.RefusedException;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Taint must not escape through what a person read before a repair and acts on after it. */
final class ReceiptTest extends ThreeDepots {
  @Test
  void aReceiptFromBeforeARepairIsRefusedIfItIsWrong() {
    bot.set(north.value, "a", 9L);
    ann.read(north.value, "a");
    unpick.revoke("bot");

    assertRefused(Problem.STALE_RECEIPT, () -> ann.set(south.value, "a", 9L));
  }

  @Test
  void aReceiptFromBeforeARepairPassesIfItIsStillRight() {
    bot.set(north.value, "a", 9L);
    ann.read(north.value, "b");
    unpick.revoke("bot");

    ann.set(south.value, "a", 2L);

    assertThat(unpick.get(south.value, "a")).isEqualTo(2);
  }

  @Test
  void anIdlePartitionRefusesAStaleReceipt_evenBeforeItHearsThatTheRepairIsDone() {
    ann.read(north.value, "b");
    ann.set(south.value, "b", 2L);
    bot.set(north.value, "a", 9L);
    ann.read(north.value, "a");
    Network.Hold reports = cut(group(east), cluster.coordinator());
    RepairView repair = unpick.startRevoking("bot");
    pass(500);
    reports.release();
    Network.Hold news = cut(cluster.coordinator(), group(south));
    pass(1000);

    // Either way is safe, as the oracle checks: refusing the edit, or taking it into the repair.
    boolean wasDone = stateOf(repair) == RepairView.State.DONE;
    try {
      ann.set(south.value, "a", 9L);
      assertThat(wasDone).as("an edit on a stale receipt after the end").isFalse();
    } catch (RefusedException refusal) {
      assertThat(refusal.problem()).isEqualTo(Problem.STALE_RECEIPT);
    }
    news.release();
    unpick.finish(repair);
  }

  @Test
  void aReceiptIsNotCalledStaleOnTheWordOfADraftThatMayYetChange() {
    bot.set(north.value, "a", 9L);
    RepairView plan = unpick.plan("bot");
    Receipt suspect = unpick.as("reader").readRow(north.bin, "a", "value").receipt();
    unpick.settleAfterEachWrite(false);
    Network.Hold approval = cut(cluster.coordinator(), group(east));
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    pass(500);

    assertRefused(Problem.UNDER_REPAIR, () -> ann.cite(suspect).set(south.value, "b", 9L));

    approval.release();
    unpick.finish(plan);
    assertRefused(Problem.STALE_RECEIPT, () -> ann.cite(suspect).set(south.value, "b", 9L));
  }

  @Test
  void aCellThatHasBeenSetAgainIsSuspectOnlyUntilThen() {
    bot.set(north.value, "a", 9L);
    Receipt wrong = unpick.as("reader").readRow(north.bin, "a", "value").receipt();
    ann.set(north.value, "a", 3L);
    Receipt right = unpick.as("reader").readRow(north.bin, "a", "value").receipt();
    RepairView plan = unpick.plan("bot");
    unpick.settleAfterEachWrite(false);
    Network.Hold approval = cut(cluster.coordinator(), group(east));
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    pass(500);

    assertRefused(Problem.UNDER_REPAIR, () -> ann.cite(wrong).set(south.value, "b", 9L));
    ann.cite(right).set(south.value, "b", 3L);

    approval.release();
    unpick.finish(plan);
    assertThat(unpick.get(south.value, "b")).isEqualTo(3);
  }

  @Test
  void aPartitionThatWaitsForAnAnswerTakesASuspectReceipt_andAsksAboutItsAction() {
    bot.set(north.value, "a", 9L);
    RepairView plan = unpick.plan("bot");
    Receipt suspect = unpick.as("reader").readRow(north.bin, "a", "value").receipt();
    unpick.settleAfterEachWrite(false);
    group(north).holdRepair(true);
    ann.cite(suspect).set(south.value, "a", 9L);
    Network.Hold approval = cut(cluster.coordinator(), group(east));
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    pass(500);

    Reply.Done second = ann.cite(suspect).set(south.value, "b", 9L);

    approval.release();
    group(north).holdRepair(false);
    unpick.finish(plan);
    assertThat(revisions(second)).singleElement().matches(Revision::awaitsDecision);
  }

  @Test
  void aReceiptOlderThanTheReadersRegistrationIsCheckedWithItsSource() {
    bot.set(north.value, "a", 9L);
    ann.read(north.value, "a");
    RepairView plan = unpick.plan("bot");
    Reply.Done edit = ann.set(east.value, "a", 9L);

    unpick.apply(plan);

    assertThat(unpick.status(edit.action())).contains(Status.AWAITING_DECISION);
  }

  @Test
  void aHandlersAnswerIsAReadToo() {
    bot.set(north.value, "a", 9L);
    Reply.Done answer = ann.call(north.mirror, A);
    Reply.Done edit = ann.cite(Objects.requireNonNull(answer.receipt())).set(south.value, "a", 9L);

    unpick.revoke("bot");

    assertThat(unpick.status(edit.action())).contains(Status.AWAITING_DECISION);
  }

  /** A large key's revisions are published over many jobs, and its rows only after them. */
  @Test
  void aRightReceiptPassesWhileItsKeyIsHalfPublished() {
    Receipt right = unpick.as("reader").readRow(north.bin, "a", "value").receipt();
    bot.set(north.value, "a", 9L);
    unpick.settleAfterEachWrite(false);
    for (int reader = 0; reader < 1500; reader++) {
      unpick.as("clerk").call(north.mirror, A);
    }
    cluster.setConditions(
        new Conditions() {
          @Override
          public long jobDelay(int group) {
            return 20_000;
          }
        });
    RepairView repair = unpick.startRevoking("bot");
    while (unpick.revised().isEmpty()) {
      pass(5);
    }

    Reply.Done edit = ann.cite(right).set(south.value, "a", 2L);

    assertThat(unpick.get(north.value, "a")).as("the row has yet to switch").isEqualTo(9);
    unpick.finish(repair);
    assertThat(revisions(edit)).isEmpty();
  }

  /** In between, the handler runs again and creates the row that the keep had created. */
  @Test
  void aKeepStillHoldsWhenTheSameQuestionComesBack() {
    unpick.as("maker").insert(south.bin, "c", Map.of());
    bot.set(north.value, "a", 9L);
    ann.read(north.value, "a");
    ann.call(south.upsert, new Depot.Amount("c", 9));
    unpick.revoke("bot", "maker");
    unpick.decide(unpick.decisions().getFirst().keep());
    unpick.reinstate("bot");

    unpick.revoke("bot");

    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.get(south.value, "c")).isEqualTo(9);
  }

  @Test
  void aKeepThatFollowsAReplacementInOneOrderCitesNothing() {
    bot.set(north.value, "a", 9L);
    ann.read(north.value, "a");
    Reply.Done put = ann.call(south.put, amount(9));
    unpick.revoke("bot");
    String input = revisions(put).getLast().run().input();
    var replace = new Ruling.Verdict(put.action(), Ruling.Choice.REPLACE, input, 0);

    unpick.decide(replace, unpick.decisions().getFirst().keep());

    assertThat(revisions(put).getLast().run().reads().citations()).isEmpty();
    assertThat(unpick.decisions()).isEmpty();
  }
}
