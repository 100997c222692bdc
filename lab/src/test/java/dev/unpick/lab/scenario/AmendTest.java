package dev.unpick.lab.scenario;

import static dev.unpick.lab.scenario.Shop.PRICE;
import static dev.unpick.lab.scenario.Shop.STOCK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.lab.scenario.Shop.Amount;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.testkit.Group;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An operator undoes chosen actions, and supplies the right input for others. */
class AmendTest extends Scenario {
  private static Amendment amount(ActionId action, String amount) {
    return new Amendment(action, null, null, Map.of("amount", amount));
  }

  private RepairView send(@Nullable RepairView plan, boolean more, Amendment... some) {
    var order = new AmendmentOrder(List.of(some), "a test", plan == null ? null : plan.id(), more);
    return cluster.inspector(Viewer.operator("operator")).amend(unpick.author(), order);
  }

  @Test
  void theRightPriceGivesEachCustomerOneCorrectionAndBlocksNobody() {
    ActionId wrong = a.call(Shop.REPRICE, new Amount("tea", 1200)).action();
    ActionId twice = a.call(Shop.TAKE, new Amount("tea", 5)).action();
    b.call(Office.ORDER, order("ann", Office.MAIL));
    a.call(Shop.REPRICE, new Amount("tea", 13));
    b.call(Office.ORDER, order("bob", Office.MAIL));

    unpick.amend(amount(wrong, "12"), Amendment.undo(twice));

    assertThat(inbox("ann")).containsExactly("Pay 1200", "Not Pay 1200: Pay 12");
    assertThat(inbox("bob")).containsExactly("Pay 13");
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(100);
    a.set(PRICE, "tea", 14L);
  }

  @Test
  void anotherOperatorCannotCompleteAPlanThatIsHalfSent() {
    ActionId first = a.call(Shop.TAKE, new Amount("tea", 5)).action();
    ActionId second = a.call(Shop.TAKE, new Amount("tea", 7)).action();
    RepairView plan = send(null, true, Amendment.undo(first));
    var order = new AmendmentOrder(List.of(Amendment.undo(second)), "mine", plan.id(), false);
    var colleague = new Control.Author("colleague", "mine", "");

    assertThatThrownBy(
            () -> cluster.inspector(Viewer.operator("colleague")).amend(colleague, order))
        .hasMessageContaining("awaits the rest");
  }

  @Test
  void aPlanCannotBeAppliedUntilItsLastOrderHasCome() {
    ActionId first = a.call(Shop.TAKE, new Amount("tea", 5)).action();
    ActionId second = a.call(Shop.TAKE, new Amount("tea", 7)).action();
    RepairView plan = send(null, true, Amendment.undo(first));
    unpick.advance(Duration.ofSeconds(5));

    assertThat(unpick.show(plan).state()).isEqualTo(RepairView.State.DRAFTING);
    assertThatThrownBy(() -> unpick.apply(plan)).hasMessageContaining("only a part");

    cluster.groups().forEach(Group::restart);
    unpick.apply(send(plan, false, amount(second, "1")));
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(99);
  }

  @Test
  void questionsGetDifferentAnswersInTheRepairThatRaisesThem() {
    a.set(PRICE, "tea", 1000L);
    var answers = new ArrayList<Amendment>();
    for (int line = 1; line <= 3; line++) {
      h.read(PRICE, "tea");
      ActionId note = h.insert(Shop.LINES, "l" + line, Map.of("quantity", 0)).action();
      answers.add(
          Amendment.replace(
              note, Json.read("{\"fields\":{\"quantity\":" + line + "}}", ObjectNode.class)));
    }

    unpick.apply(send(unpick.plan("A"), false, answers.toArray(Amendment[]::new)));

    assertThat(repairs()).hasSize(1);
    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.get(Shop.QUANTITY, "l3")).isEqualTo(3);
  }

  @Test
  void aStoppedAmendmentGetsItsOwnInputBackAndSendsNothing() {
    ActionId reprice = a.call(Shop.REPRICE, new Amount("tea", 12)).action();
    b.call(Office.ORDER, order("ann", Office.MAIL));
    RepairView plan = send(null, false, amount(reprice, "1200"));
    unpick.order(new Control.Apply(unpick.author(), plan.id(), 0L));
    unpick.await(plan, RepairView.State.NEEDS_APPROVAL);

    unpick.stop(plan);

    assertThat(unpick.get(Office.BALANCE, "ann")).isEqualTo(12);
    assertThat(inbox("ann")).containsExactly("Pay 12");
  }

  @Test
  void undoingCanBeTakenBack() {
    RepairView undoing =
        unpick.amend(Amendment.undo(a.call(Shop.TAKE, new Amount("tea", 30)).action()));
    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), undoing.id())));
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(70);
  }

  @Test
  void aRepairOfAnySizeIsTakenBack_andLeavesEarlierDecisions() {
    ActionId take = a.call(Shop.TAKE, new Amount("tea", 30)).action();
    RepairView small = unpick.amend(Amendment.undo(take));
    RepairView large = send(null, true, amount(take, "3"));
    for (long page = 0; page < 20; page++) {
      // Positions with no action cost the partition little, and count all the same.
      List<Ruling.Verdict> filler =
          LongStream.range(page * 10_000, (page + 1) * 10_000)
              .mapToObj(
                  clock -> Ruling.Verdict.cancel(new ActionId(1, Position.live(clock + 1, 1))))
              .toList();
      unpick.order(new Control.Amend(unpick.author(), large.id(), filler, page < 19));
    }
    unpick.order(new Control.Apply(unpick.author(), large.id(), null));
    Question missed =
        new Question.Key(large.id(), Question.Kind.MISSED_ORDER, "")
            .among(unpick.await(large, RepairView.State.NEEDS_APPROVAL).questions());
    assertThat(missed.count()).isEqualTo(200_000);
    unpick.close(missed);

    assertThat(unpick.get(STOCK, "tea")).isEqualTo(97);
    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), large.id())));
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(100);
    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), small.id())));
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(70);
  }

  @Test
  void whatCouldNotTakeEffectIsRefused() {
    ActionId take = b.call(Shop.TAKE, new Amount("tea", 5)).action();
    ActionId edit = b.set(PRICE, "tea", 11L).action();
    ActionId revoked = a.call(Shop.TAKE, new Amount("tea", 1)).action();
    unpick.revoke("A");
    var missing =
        new ActionId(
            take.partition(), Position.live(take.position().clock() + 1, take.partition()));

    Map.of(
            amount(take, "many"),
            "not written like that",
            amount(take, "1.5"),
            "amount",
            amount(edit, "1"),
            "no value amount",
            new Amendment(take, null, null, Map.of("key", "jam")),
            "key must stay tea",
            new Amendment(edit, null, null, Map.of("key", "jam")),
            "Only an edit's",
            amount(revoked, "2"),
            "is revoked",
            Amendment.undo(missing),
            "There is no action")
        .forEach(
            (amendment, cause) ->
                assertThatThrownBy(() -> unpick.amend(amendment)).hasMessageContaining(cause));
    assertThat(repairs()).hasSize(1);
  }
}
