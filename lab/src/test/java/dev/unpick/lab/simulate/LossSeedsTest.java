package dev.unpick.lab.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Seeds that meet a rare case after a group has gone back in time. */
final class LossSeedsTest {
  /** In this seed an overtaker ends when the repair ahead has nothing left to publish. */
  @Test
  void aRepairIsJudgedOnlyOnceItsEndIsCommitted() {
    assertThat(new Campaign(659682002599L, 1, 1).onlyLosses().run(1, _ -> {}).failed()).isEmpty();
  }

  /** A repair replaces two calls that had booked, and their partition loses both old and new. */
  @Test
  void aCallThatOnlyALostReplayMadeHasRunInNobodysPlace() {
    assertThat(new Campaign(190548547504L, 1, 1).run(1, _ -> {}).failed()).isEmpty();
  }
}
