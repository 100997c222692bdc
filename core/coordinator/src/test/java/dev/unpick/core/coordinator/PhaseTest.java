package dev.unpick.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class PhaseTest {
  @ParameterizedTest
  @EnumSource
  void noMoveForgetsAPublicationOrAStop(Phase from) {
    assertThat(from.successors())
        .allMatch(to -> to.mayHavePublished() || !from.mayHavePublished())
        .allMatch(to -> to.isStopped() || !from.isStopped())
        .allMatch(to -> from.isOpen() || !to.isOpen());
  }

  @Test
  void aPlanCannotPublishUnapproved() {
    var plan = new Repair();

    assertThatThrownBy(() -> plan.moveTo(Phase.PUBLISHING))
        .hasMessageContaining("cannot go from PLAN to PUBLISHING");
    assertThat(plan.phase()).isEqualTo(Phase.PLAN);
  }
}
