package dev.unpick.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What waits for a person stays answerable, however long that takes. */
final class LapseTest {
  private final TestCluster test = Teashop.open();

  @Test
  void aForgottenDecisionKeepsOnlyTheHistoryFromItsTimeOn_untilItIsAnswered() {
    damage("earlier");
    runDays(2);
    Teashop.spoil(test, 3);
    Teashop.remark(test, "clerk", 1);
    test.revoke("pricer");
    damage("later");

    runDays(45);
    test.cluster().groups().forEach(Group::restart);
    runDays(1);

    assertThat(Teashop.inspect(test).backlogs().troubles())
        .anyMatch(line -> line.contains("kept past its retention"))
        .anyMatch(line -> line.matches(".* needed by \\w+/\\d+, which has an open decision.*"));
    assertThat(test.decisions()).hasSize(1);
    assertThat(isRepairable("earlier")).isFalse();
    answer("undo");
    assertThat(test.get(Teashop.NOTE, "1")).isNotEqualTo("costs 9900");
    runDays(1);
    assertThat(isRepairable("later")).isFalse();
    assertThat(Teashop.inspect(test).backlogs().troubles()).isEmpty();
  }

  @Test
  void forgottenEffectsAreNotSentUntilAPersonSaysSo() {
    Teashop.spoil(test, 300);
    test.receivers().behave(Teashop.INVOICE, _ -> Outcome.refused("The books are closed"));
    test.revoke("pricer");
    AtomicInteger attempts = acceptInvoices();

    runDays(39);

    assertThat(attempts).hasValue(0);
    assertThat(openDecisions()).isEqualTo(300);
    answer("send");
    assertThat(Teashop.inspect(test).outsideCounts(1))
        .singleElement()
        .satisfies(it -> assertThat(it.count(Status.COMPENSATED)).isEqualTo(300));
  }

  @Test
  void aForgottenPlanStillRepairsAllThatItReached() {
    test.receivers().behave(Teashop.INVOICE, _ -> Outcome.notSent("Connection refused", 0));
    Teashop.spoil(test, 2);
    RepairView plan = test.plan("pricer");
    AtomicInteger attempts = acceptInvoices();

    runDays(39);

    assertThat(attempts).hasValue(0);
    assertThat(Teashop.inspect(test).backlogs().troubles())
        .anyMatch(line -> line.endsWith("needed by repair " + plan.id() + ", which is open"));
    test.apply(plan);
    assertThat(test.get(Teashop.TOTAL, "1")).isEqualTo(110);
    assertThat(test.receivers().standing(Teashop.INVOICE))
        .hasSize(2)
        .allMatch(it -> it.toString().contains("=110"));
  }

  @Test
  void aDecisionThatAResumeBringsBackWithoutItsHistoryIsListed_andHoldsNothing() {
    ActionId remark = lapse(33);

    assertThat(lapsed()).map(QuestionItem::action).containsExactly(remark);
    assertThat(openDecisions()).isZero();
  }

  @Test
  void itsNoteShowsNothingOfAKeyThatIsErased() {
    String service = test.cluster().catalog().ofPartition(lapse(30).partition()).name();
    runDays(5);
    assertThat(lapsed().getFirst().note()).contains("of 1 was in doubt", "costs 9900");

    test.erase(List.of(service), "2", "3", "11");
    assertThat(lapsed().getFirst().note()).contains("costs 9900");
    test.erase(List.of(service), "1");
    assertThat(lapsed().getFirst().note()).isEqualTo("(erased)");
  }

  private ActionId lapse(int days) {
    Teashop.spoil(test, 3);
    ActionId remark = Teashop.remark(test, "clerk", 1);
    test.revoke("pricer");
    Group partition = test.cluster().group(remark.partition());
    Group.Point unanswered = partition.point();
    answer("keep");
    runDays(days);

    partition.resumeFrom(unanswered);
    partition.start();
    runDays(1);
    return remark;
  }

  private void answer(String choice) {
    var operator = Teashop.inspect(test);
    DecisionGroup group = operator.decisionGroups(DecisionFilter.OPEN).getFirst();
    operator.decide(DecisionOrder.ofGroup(choice, "At last", group.id()).asSeen(group.seen()));
    test.advance(Duration.ofSeconds(10));
  }

  private AtomicInteger acceptInvoices() {
    var attempts = new AtomicInteger();
    test.receivers()
        .behave(
            Teashop.INVOICE,
            _ -> {
              attempts.incrementAndGet();
              return Outcome.done("");
            });
    return attempts;
  }

  private List<QuestionItem> lapsed() {
    return test.questions().stream()
        .filter(question -> question.kind() == Question.Kind.LAPSED)
        .flatMap(question -> test.listed(question).stream())
        .toList();
  }

  private void damage(String name) {
    test.as(name).insert(Teashop.PRODUCT, name, Map.of("price", BigDecimal.ONE));
  }

  private boolean isRepairable(String name) {
    test.revoke(name);
    return !test.exists(Teashop.PRODUCT, name);
  }

  private void runDays(int days) {
    for (int day = 0; day < days; day++) {
      test.cluster().timeline().jump(Duration.ofDays(1));
      damage("day-" + test.now().getEpochSecond()); // An idle cluster's history does not age.
      test.cluster().timeline().runFor(Duration.ofSeconds(5));
    }
  }

  private long openDecisions() {
    return Teashop.inspect(test).backlogs().partitions().stream()
        .mapToLong(each -> each.decisions().count())
        .sum();
  }
}
