package dev.unpick.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.state.Staging;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.topology.Safeguards;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LoneStopTest {
  @Test
  void closingAQuestionDoesNotLiftAThirdOperatorsStop() {
    var staging = new Staging(new MemoryStore(), 1, 100);
    var repairs = new RepairStore(staging);
    var safeguards = Safeguards.of(new ApprovalPolicy(0L, null, null), Duration.ofDays(30));
    var second = new SecondApproval(() -> safeguards, repairs, new LoneSpending(staging, () -> 1));
    Repair repair = repairs.create(List.of(), "decide", by("ann"), 1);
    for (String approver : List.of("ann", "bob")) {
      repair.approved.join(approver);
      repair.record("apply", by(approver), 2);
    }
    repairs.move(repair, Phase.DONE);
    repairs.move(repair, Phase.WITHHELD);
    var question = new Question.Key(repair.id, Question.Kind.MISSED_ORDER, "");
    repairs.questions().raise(question, "An order was missed", 3);
    repair.record("stop", by("cy"), 4);
    assertThat(second.holdsStop(repair, 4)).isTrue();

    repairs.questions().close(new Control.CloseQuestion(by("ann"), question, null), second, 5);

    assertThat(repair.isWithheld()).isTrue();
  }

  private static Control.Author by(String operator) {
    return new Control.Author(operator, "A test", "");
  }
}
