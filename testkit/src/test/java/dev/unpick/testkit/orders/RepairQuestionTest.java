package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Settings;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair's question stays until a person closes it, whatever happens to the cluster. */
final class RepairQuestionTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  private Question ask() {
    depot.charge("bot", -30);
    depot.charge("clerk", 30);
    return unpick.revoke("bot").openQuestions().getFirst();
  }

  private RepairView closeAs(Control.Author author, Question question) {
    return unpick.order(new Control.CloseQuestion(author, question.key(), null));
  }

  private void restartAll() {
    unpick.cluster().groups().forEach(Group::restart);
    unpick.settle();
  }

  @Test
  void itOutlastsLeaders_andItsClosingIsOnRecord() {
    Question question = ask();
    restartAll();
    assertThat(unpick.questions()).containsExactly(question);

    closeAs(new Control.Author("olga", "A delivery", ""), question);
    closeAs(new Control.Author("otto", "Too late", ""), question);
    restartAll();

    assertThat(unpick.questions()).isEmpty();
    assertThat(depot.operator.summary(question.repair()).repair().questions().getFirst().closings())
        .extracting(order -> order.principal() + ": " + order.reason())
        .containsExactly("olga: A delivery");
  }

  @Test
  void itIsNotClosedByOneWhoHasSeenLess() {
    Question question = ask();

    assertThatThrownBy(() -> depot.operator.closeQuestion(question.id(), 0L, "Seen"))
        .hasMessageContaining("has grown");
    assertThatThrownBy(() -> depot.operator.closeQuestion("1:fixed-by-hand:other", null, "Seen"))
        .hasMessageContaining("no question");
    assertThatThrownBy(() -> depot.operator.closeQuestion("owed", null, "Seen"))
        .hasMessageContaining("not the id");
    assertThat(unpick.questions()).containsExactly(question);
  }

  @ParameterizedTest
  @ValueSource(strings = {"olga~helper", "olga", "grant"})
  void itIsOpenWhileWhoeverClosedItIsRevoked(String revoked) {
    closeAs(new Control.Author("olga~helper", "Fine", "").through(List.of("grant")), ask());

    unpick.revoke(revoked);
    assertThat(unpick.questions()).hasSize(1);
    unpick.reinstate(revoked);
    assertThat(unpick.questions()).isEmpty();
  }

  @Test
  void oneWhoWasUnblockedCanCloseIt() {
    Question question = ask();
    unpick.revoke("olga");
    unpick.unblock("olga");

    assertThat(closeAs(new Control.Author("olga", "Fine", ""), question).openQuestions()).isEmpty();
  }

  @Test
  void itKeepsItsHistoryAndIsReportedUntilItIsClosed() {
    Question question = ask();
    Duration retention = Settings.defaults("test").retention();

    age(retention.minusDays(12));
    assertThat(unpick.listed(question)).hasSize(1);
    assertThat(depot.operator.backlogs().troubles())
        .satisfiesExactly(
            open -> assertThat(open).contains(question.id()),
            kept -> assertThat(kept).contains("retention", "the question " + question.id()));

    unpick.close(question);
    age(retention);
    assertThat(unpick.listed(question)).isEmpty();
    assertThat(
            unpick
                .cluster()
                .partitionOf("bill", "ann")
                .store()
                .scan(Spaces.QUESTIONS, new byte[0], null, 9))
        .as("only the last list's number")
        .hasSize(1);
    unpick.revoke("operator");
    assertThat(unpick.questions()).map(Question::kind).containsExactly(Question.Kind.ORDERS_STAND);
  }

  /** An order in the plan names an action that history lacks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatHoldsEffectsLetsThemGoOnlyWhenItIsClosed(boolean stopped) {
    depot.price("bot", 0);
    depot.charge("bot", 5);
    unpick.as("till").call(Depot.PLACE, new Depot.Order("ann"));
    RepairView plan = unpick.plan("bot");
    var gone =
        Ruling.Verdict.cancel(
            new ActionId(1, Position.live(unpick.cluster().timeline().now() - 7, 1)));
    unpick.order(new Control.Amend(unpick.author(), plan.id(), List.of(gone), false));
    unpick.revoke("till");
    Question missed = unpick.await(plan, RepairView.State.PLANNED).openQuestions().getFirst();
    assertThatThrownBy(() -> unpick.close(missed)).hasMessageContaining("may still change");

    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    restartAll();
    unpick.advance(Duration.ofMinutes(5));
    assertThat(depot.owed()).isZero();
    assertThat(depot.card()).containsExactly(5L);
    assertThat(depot.operator.backlogs().troubles())
        .singleElement()
        .asString()
        .contains(missed.id());

    var _ = stopped ? unpick.stop(plan) : unpick.close(missed);
    depot.assertOwed(stopped ? 5 : 0);
    assertThat(unpick.questions()).isEmpty();
  }

  private void age(Duration retention) {
    for (int step = 0; step < 4; step++) {
      unpick.advance(retention.dividedBy(2));
      depot.price("owner", 70);
      depot.cap("owner", 1000);
      unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
    }
  }
}
