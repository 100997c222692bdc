package dev.unpick.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ApprovalTest {
  @Test
  void isStoredExactlyWithItsRepair() {
    var limits = new ApprovalLimits(7L, Map.of("EUR", new BigDecimal("12345678901234567890.10")));
    var repair = new Repair();
    repair.approved.give("ann", limits);

    Repair stored = Repair.CODEC.decode(Repair.CODEC.encode(repair));

    assertThat(stored.approved.limits()).isEqualTo(limits);
    assertThat(stored.approved.approvers()).containsExactly("ann");
  }
}
