package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.coordinator.OrdersAfterCut;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Money that a loss has put out of sight. */
final class OpenLossBugsTest extends RestoredBank {
  @Test
  void aLiveEffectIsNotSentBesideWhatALostRepairSentInItsPlace() {
    unpick.receivers().behave(WIRE, _ -> Outcome.notSent("HTTP 429", 0));
    ActionId payment = request("pay", "day-1");
    backUp();
    unpick.decide(Ruling.Verdict.amend(payment, "{\"amount\":200}"));
    unpick.receivers().behave(WIRE, _ -> Outcome.done(""));
    unpick.advance(Duration.ofMinutes(2));
    assertThat(unpick.receivers().standing(WIRE)).containsExactly(new Sum("ann", 200));

    restore();
    unpick.advance(Duration.ofMinutes(2));

    KnownBug.stillBreaks(() -> assertThat(unpick.receivers().standing(WIRE)).hasSize(1));
  }

  /** K415. The backup has the later coordinator, and so the copy of that repair's move. */
  @Test
  void norAfterARestoreToBeforeThatRepair() {
    unpick.receivers().behave(WIRE, _ -> Outcome.notSent("HTTP 429", 0));
    ActionId payment = request("pay", "day-1");
    long cut = unpick.cluster().timeline().now();
    var then = new OrdersAfterCut(unpick.cluster().coordinator().store());
    unpick.advance(Duration.ofSeconds(1));
    unpick.decide(Ruling.Verdict.amend(payment, "{\"amount\":200}"));
    unpick.receivers().behave(WIRE, _ -> Outcome.done(""));
    unpick.advance(Duration.ofMinutes(2));

    loseOrders(then, cut);
    unpick.cluster().groups().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(3));
    release();
    unpick.advance(Duration.ofMinutes(2));

    assertThat(unpick.receivers().standing(WIRE)).containsExactly(new Sum("ann", 200));
    assertThat(open()).map(Decision::group).containsExactly("outcome-unknown:bank:wire");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTrueHappenedIsNotMadeFalseByTheRedo(boolean isInTime) {
    var shop = new TillAndLedger();
    TestCluster test = shop.unpick;
    shop.sell("clerk", "a");
    String input = Json.write(new TillAndLedger.Sale("ann", "P"));
    var sale = new Command.Invoke(Caller.of("clerk"), "day-1", "sell", input, List.of());
    Group.Point point = shop.till.point();
    test.send("till", "ann", sale, Reply.Done.class);
    shop.ledger.holdRepair(true);
    shop.till.resumeFrom(point);
    shop.till.start();
    test.advance(Duration.ofSeconds(5));
    test.send("till", "ann", sale, Reply.Done.class);
    var inspector = test.cluster().inspector(Viewer.operator("operator"));
    var asked = Page.all(paging -> inspector.decisions(DecisionFilter.OPEN, paging)).getFirst();
    assertThat(test.receivers().standing(TillAndLedger.PAYMENT)).hasSize(1);

    var stands = DecisionOrder.of("happened", "It stands", List.of(asked.id()));
    if (isInTime) {
      inspector.decide(stands.asSeen(asked.seen()));
    }
    shop.ledger.holdRepair(false);
    test.advance(Duration.ofSeconds(10));

    assertThat(shop.posted()).isEqualTo("aP");
    assertThatThrownBy(() -> inspector.decide(stands.asSeen(asked.seen())))
        .hasMessageContaining("changed");
    var again = Page.all(paging -> inspector.decisions(DecisionFilter.OPEN, paging)).getFirst();
    assertThat(again.detail()).contains("taken back since");
    inspector.decide(DecisionOrder.of("send", "None", List.of(again.id())).asSeen(again.seen()));
    test.advance(Duration.ofSeconds(10));
    assertThat(test.receivers().standing(TillAndLedger.PAYMENT)).hasSize(1);
  }
}
