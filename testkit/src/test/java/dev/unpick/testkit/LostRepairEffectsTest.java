package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.QuestionItem;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The outside effects that a lost repair had withheld, or had sent before another was lost. */
final class LostRepairEffectsTest extends ResumedShop {
  @Test
  void effectsThatWereWithheldStaySo_untilTheRepairIsApproved() {
    Group.Point point = shop.ledger.point();
    RepairView repair = withhold();

    resume(shop.ledger, point);

    assertBothHold("ab");
    assertThat(unpick.receivers().standing(TillAndLedger.PAYMENT)).hasSize(1);
    unpick.apply(repair);
    answer("send"); // An earlier approval may have been lost too.
    assertThat(unpick.receivers().standing(TillAndLedger.PAYMENT)).isEmpty();
    assertThat(unpick.repairs()).extracting(RepairView::state).containsOnly(RepairView.State.DONE);
  }

  @Test
  void andNeverLeaveIfItIsStopped() {
    Group.Point point = shop.ledger.point();
    RepairView repair = withhold();
    resume(shop.ledger, point);

    unpick.stop(repair);

    assertBothHold("aPb");
    assertThat(unpick.receivers().standing(TillAndLedger.PAYMENT)).hasSize(1);
    assertThat(unpick.repairs())
        .extracting(RepairView::state)
        .doesNotContain(RepairView.State.NEEDS_APPROVAL);
  }

  @Test
  void norIfTheStopIsWhatWasLost() {
    RepairView repair = withhold();
    Group.Point point = shop.ledger.point();
    unpick.stop(repair);
    int requests = unpick.receivers().log().size();

    resume(shop.ledger, point);

    assertBothHold("aPb");
    assertThat(unpick.receivers().log()).hasSize(requests);
  }

  @Test
  void aVoidThatLeftBetweenTwoLostRepairsIsAskedAbout() {
    Group.Point point = shop.ledger.point();
    unpick.revoke("bot");
    RepairView reinstatement = withhold(new Control.Reinstate(unpick.author(), "bot", false));

    resume(shop.ledger, point);
    unpick.apply(reinstatement);

    assertBothHold("aPb");
    assertListsRepairs(1, 2);
    assertThat(unpick.repairs()).as("with one redo").hasSize(3);
  }

  @Test
  void aLaterRevocationVoidsTheBookingThatALostReinstatementHadMade() {
    Group.Point point = shop.ledger.point();
    unpick.revoke("bot");
    unpick.reinstate("bot");
    String rebooking = unpick.receivers().log().getLast().key();
    resume(shop.ledger, point);

    unpick.revoke("bot");
    assertThat(causes()).singleElement().asString().startsWith("maybe-sent");
    answer("send", Json.MAPPER.createObjectNode().put("key", rebooking));

    assertThat(unpick.receivers().standing(TillAndLedger.PAYMENT)).isEmpty();
  }

  private void assertListsRepairs(int first, int second) {
    assertThat(unpick.questions()).hasSize(1);
    assertThat(unpick.listed(unpick.questions().getFirst()))
        .map(QuestionItem::note)
        .filteredOn(note -> note.contains("outside effects"))
        .map(note -> note.replaceFirst(",.*", ""))
        .containsExactlyInAnyOrder(
            "ledger/0 has lost repair " + first, "ledger/0 has lost repair " + second);
  }

  @Test
  void soIsOneBetweenAnUndoAndItsReopening() {
    Group.Point point = shop.ledger.point();
    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), undoThePayment().id())));

    resume(shop.ledger, point);

    assertBothHold("aPb");
    assertListsRepairs(1, 2);
  }

  @Test
  void soIsOneThatALostReinstatementChangedBackFromAnotherRepairsValue() {
    shop.setSpecial("clerk", "Q");
    shop.setSpecial("pricer", "R");
    shop.setSpecial("alice", "R");
    Action alices = new Archive(shop.till.store()).actions(0, 100).getLast();
    shop.sell("clerk", "*");
    unpick.revoke("pricer");
    Group.Point point = shop.ledger.point();
    unpick.decide(Ruling.Verdict.cancel(new ActionId(shop.till.number(), alices.position())));
    unpick.reinstate("pricer");

    resume(shop.ledger, point);

    assertBothHold("aPbR");
    assertListsRepairs(2, 3);
  }

  @Test
  void andOneBetweenTwoAmendments() {
    Group.Point point = shop.ledger.point();
    unpick.decide(Ruling.Verdict.amend(payment(), "{\"item\":\"Q\"}"));
    unpick.decide(Ruling.Verdict.amend(payment(), "{\"item\":\"P\"}"));

    resume(shop.ledger, point);

    assertBothHold("aPb");
    assertListsRepairs(1, 2);
  }

  private RepairView undoThePayment() {
    return unpick.decide(Ruling.Verdict.cancel(payment()));
  }

  private ActionId payment() {
    Action call = new Archive(shop.ledger.store()).actions(0, 2).getLast();
    return new ActionId(shop.ledger.number(), call.position());
  }

  private void answer(String choice) {
    answer(choice, null);
  }

  private void answer(String choice, @Nullable ObjectNode input) {
    unpick.advance(Duration.ofSeconds(2));
    var inspector = unpick.cluster().inspector(Viewer.operator("operator"));
    Decision open = Page.all(paging -> inspector.decisions(DecisionFilter.OPEN, paging)).getFirst();
    inspector.decide(
        DecisionOrder.of(choice, "checked", List.of(open.id()))
            .asSeen(open.seen())
            .withInput(input));
    unpick.advance(Duration.ofSeconds(2));
  }

  private RepairView withhold() {
    var revocation = new Ruling.Revoke("bot", 0, Long.MAX_VALUE);
    return withhold(new Control.Revoke(unpick.author(), List.of(revocation), false));
  }

  private RepairView withhold(Control plan) {
    shop.ledger.holdRepair(true);
    RepairView repair = unpick.order(plan);
    unpick.order(new Control.Apply(unpick.author(), repair.id(), 0L));
    shop.ledger.holdRepair(false);
    unpick.await(repair, RepairView.State.NEEDS_APPROVAL);
    unpick.settle();
    return repair;
  }
}
