package dev.unpick.lab.simulate;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.lab.simulate.ApprovalsCoverWhatWasRead.Approval;
import dev.unpick.lab.simulate.ApprovalsCoverWhatWasRead.Reading;
import dev.unpick.lab.simulate.MovesArePermitted.Move;
import dev.unpick.lab.simulate.PayingShop.Payment;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.TestCluster;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class MovesArePermittedTest {
  private final ApprovalsCoverWhatWasRead approvals = new ApprovalsCoverWhatWasRead();
  private final MovesArePermitted checker = new MovesArePermitted(approvals, ApprovalPolicy.NONE);

  private void payTenEuros(int sale, long... askers) {
    var payment = new Payment(sale, "supplier", "EUR", 1000);
    for (long repair : askers) {
      checker.expect(sale, new Move(Optional.of(payment), repair, true));
    }
    checker.delivered(sale, List.of(payment), false);
  }

  @Test
  void whatTwoRepairsAskForIsChargedToEither_butToOneOfThem() {
    var read = new Reading(TestCluster.of(Service.named("shop").build()).plan("bot"), 0, Map.of());
    var tenEuros = new Approval("ann", read, Map.of("EUR", BigDecimal.TEN));
    approvals.of(1).add(tenEuros);
    approvals.of(2).add(tenEuros);

    payTenEuros(1, 1, 2);
    payTenEuros(2, 2);

    assertThatThrownBy(() -> payTenEuros(3, 1, 2)).hasMessageContaining("have allowed");
  }
}
