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

  private void allow(long repair, int euros) {
    var read = new Reading(TestCluster.of(Service.named("shop").build()).plan("bot"), 0, Map.of());
    approvals.of(repair).add(new Approval("ann", read, Map.of("EUR", BigDecimal.valueOf(euros))));
  }

  /** Repairs 1 and 3 ask for one label of 10 EUR, and 2 for another. Only 1 can pay for it. */
  private Payment bookALabel() {
    var label = new Payment(1, "supplier", "EUR", 1000);
    checker.expect(1, new Move(Optional.of(label), 1, true));
    checker.expect(1, new Move(Optional.of(new Payment(1, "other", "EUR", 1000)), 2, true));
    checker.expect(1, new Move(Optional.of(label), 3, true));
    allow(1, 10);
    checker.delivered(1, List.of(label), true);
    return label.fee();
  }

  @Test
  void whatTwoRepairsAskForIsChargedToEither_butToOneOfThem() {
    allow(1, 10);
    allow(2, 10);

    payTenEuros(1, 1, 2);
    payTenEuros(2, 2);

    assertThatThrownBy(() -> payTenEuros(3, 1, 2)).hasMessageContaining("have allowed");
  }

  @Test
  void aFeeUsesUpTheApprovalOfTheLatestRepairThatAskedForItsLabel() {
    Payment fee = bookALabel();
    allow(3, 30);

    checker.delivered(-1, List.of(fee), false);

    assertThatThrownBy(() -> payTenEuros(2, 3)).hasMessageContaining("have allowed");
  }

  @Test
  void oneThatAskedForAnotherLabelCannotPayForIt() {
    Payment fee = bookALabel();
    allow(2, 1000);
    allow(3, 29);

    assertThatThrownBy(() -> checker.delivered(-1, List.of(fee), false))
        .hasMessageContaining("have allowed");
  }
}
