package dev.unpick.testkit;

import static dev.unpick.model.api.RepairView.State.DONE;
import static dev.unpick.model.api.RepairView.State.PLANNED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resumed coordinator still has a plan that had been applied. It ends whole, and only once. */
final class KeptPlansTest {
  private final TillAndLedger shop = new TillAndLedger();
  private final TestCluster unpick = shop.unpick;
  private ActionId sale;

  @BeforeEach
  void sellOne() {
    sale = unpick.as("clerk").call(TillAndLedger.SELL, new TillAndLedger.Sale("ann", "a")).action();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesNotOverruleALaterAmendment(boolean underANewLeader) {
    RepairView plan = planAmending(unpick.author(), "x");
    Group.Point point = shop.coordinator.point();
    if (underANewLeader) {
      shop.coordinator.restart();
    }
    unpick.apply(plan);
    unpick.apply(planAmending(unpick.author(), "y"));

    resumeFrom(point);

    assertThat(unpick.show(plan).state()).isEqualTo(DONE);
    assertBothHold("y");
  }

  @Test
  void norItsReopening() {
    RepairView plan = planAmending(unpick.author(), "x");
    Group.Point point = shop.coordinator.point();
    unpick.apply(plan);
    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), plan.id())));

    resumeFrom(point);

    assertBothHold("a");
  }

  @Test
  void itsAmendmentsAllStandIfOneHadBeenPublished() {
    ActionId other =
        unpick.as("clerk").call(TillAndLedger.BILL, new TillAndLedger.Sale("ann", "")).action();
    var both = List.of(Ruling.Verdict.cancel(other), amendment("x"));
    RepairView plan =
        unpick.await(unpick.order(new Control.Amend(unpick.author(), null, both, false)), PLANNED);
    Group.Point point = shop.coordinator.point();

    loseAtItsFirstValue(plan, point);

    assertThat(unpick.show(plan).state()).isEqualTo(DONE);
    assertBothHold("x");
  }

  @Test
  void aRevocationTakesItsOperatorsAmendmentBackWhereItHadNotYet() {
    unpick.apply(planAmending(new Control.Author("deputy", "Mine", "1"), "x"));
    RepairView plan = unpick.plan("deputy");
    Group.Point point = shop.coordinator.point();
    Group.Point sales = shop.till.point();
    unpick.apply(plan);
    shop.till.resumeFrom(sales);

    resumeFrom(point);

    assertThat(unpick.show(plan).state()).isEqualTo(DONE);
    assertBothHold("a");
  }

  @Test
  void aLossThatNoPartitionCanShowIsToldToo() {
    Group.Point point = shop.coordinator.point();
    var answer = new AuditCommand.Note(unpick.author(), "resolve", "leave: a refund");
    unpick.cluster().call(shop.coordinator, answer);

    resumeFrom(point);

    assertThat(unpick.questions()).map(Question::kind).containsExactly(Question.Kind.HISTORY_LOST);
  }

  private void loseAtItsFirstValue(RepairView plan, Group.Point point) {
    int before = shop.till.log().size();
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    unpick
        .cluster()
        .timeline()
        .runUntil(
            () ->
                shop.till.log().stream()
                    .skip(before)
                    .flatMap(batch -> batch.puts().stream())
                    .anyMatch(put -> put.space() == Spaces.ROWS),
            Duration.ofSeconds(9));
    resumeFrom(point);
  }

  private RepairView planAmending(Control.Author author, String item) {
    var order = new Control.Amend(author, null, List.of(amendment(item)), false);
    return unpick.await(unpick.order(order), PLANNED);
  }

  private Ruling.Verdict amendment(String item) {
    return Ruling.Verdict.amend(sale, "{\"item\":\"" + item + "\"}");
  }

  private void resumeFrom(Group.Point point) {
    unpick.cluster().network().dropAll();
    shop.coordinator.resumeFrom(point);
    unpick.cluster().groups().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(5));
  }

  private void assertBothHold(String items) {
    unpick.settle();
    assertThat(shop.sold()).isEqualTo(items).isEqualTo(shop.posted());
  }
}
