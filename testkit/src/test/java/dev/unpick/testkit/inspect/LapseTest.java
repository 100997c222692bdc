package dev.unpick.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What nobody answers holds history for a quarter of its retention more, and no longer. */
final class LapseTest {
  private final TestCluster test = Teashop.open();

  @Test
  void aForgottenDecisionIsWarnedOfAndThenListedWhileHistoryGoes() {
    Teashop.spoil(test, 3);
    ActionId remark = Teashop.remark(test, "clerk", 1);
    test.revoke("pricer");
    damage("kept");
    damage("expired");

    runDays(36);
    assertThat(test.decisions()).hasSize(1);
    assertThat(Teashop.inspect(test).backlogs().troubles())
        .anyMatch(line -> line.contains("144 h") && line.contains("lapses at 180 h"));
    assertThat(isRepairable("kept")).isTrue();

    runDays(3);
    assertThat(isRepairable("expired")).isFalse();
    assertThat(test.decisions()).isEmpty();
    assertThat(test.get(Teashop.NOTE, "1")).isEqualTo("costs 9900");

    int repairs = test.repairs().size();
    damage("later");
    test.cluster().groups().forEach(Group::restart);
    runDays(31);
    assertThat(isRepairable("later")).as("the question holds no history").isFalse();
    runDays(10);
    assertThat(test.repairs()).hasSize(repairs + 1);
    assertThat(lapsed()).map(QuestionItem::action).containsExactly(remark);
    assertThat(lapsed().getFirst().note()).contains("costs 9900");
    test.questions().forEach(test::close);
    assertThat(Teashop.inspect(test).backlogs().troubles()).isEmpty();
  }

  @Test
  void forgottenEffectsAreLeftAndListedAndNothingIsSent() {
    Teashop.spoil(test, 300);
    test.receivers().behave(Teashop.INVOICE, _ -> Outcome.refused("The books are closed"));
    test.revoke("pricer");
    assertThat(openDecisions()).isEqualTo(300);
    AtomicInteger attempts = acceptInvoices();
    damage("expired");

    runDays(39);

    assertThat(isRepairable("expired")).isFalse();
    assertThat(attempts).hasValue(0);
    assertThat(openDecisions()).isZero();
    assertThat(lapsed())
        .hasSize(300)
        .allSatisfy(item -> assertThat(item.note()).contains("invoice", "9900", "110"));
  }

  @Test
  void aForgottenPlanSaysWhatItNoLongerReachesAndWhatItHeldIsNotSent() {
    test.receivers().behave(Teashop.INVOICE, _ -> Outcome.notSent("Connection refused", 0));
    Teashop.spoil(test, 2);
    RepairView plan = test.plan("pricer");
    AtomicInteger attempts = acceptInvoices();

    runDays(39);

    assertThat(attempts).hasValue(0);
    assertThat(lapsed()).hasSize(2);
    assertThat(test.show(plan).expiredBeforeMicros()).isPositive();
    test.apply(plan);
    assertThat(test.get(Teashop.TOTAL, "1")).isEqualTo(9900);
    assertThat(attempts).hasValue(0);
  }

  @Test
  void soDoesAPlanOfAmendments() {
    Teashop.spoil(test, 2);
    Amendment undo = Amendment.undo(Teashop.remark(test, "clerk", 1));
    test.cluster()
        .inspector(Viewer.operator("olga"))
        .amend(test.author(), new AmendmentOrder(List.of(undo), "Rude", null, false));
    RepairView plan = test.repairs().getFirst();

    runDays(39);

    assertThat(test.show(plan).expiredBeforeMicros()).isPositive();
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
