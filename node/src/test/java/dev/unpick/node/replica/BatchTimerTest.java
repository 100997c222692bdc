package dev.unpick.node.replica;

import static dev.unpick.node.replica.BatchTimer.CROWDED_GAP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class BatchTimerTest {
  private static final long MILLISECOND = 1_000_000;

  private BatchTimer batchTimer = new BatchTimer(0, new NodeLoad(1, 4, 0));
  private long now;

  @Test
  void aChainOfEntriesAfterAQuietSpellNeverWaits_butSteadyTrafficDoes() {
    assertThat(gapAfter(5, 2)).isEqualTo(CROWDED_GAP_NANOS);

    now += 100 * MILLISECOND;
    for (int entry = 0; entry < BatchTimer.SAVED_ENTRIES; entry++) {
      assertThat(batchTimer.nanosUntilDue(now, false)).isNotPositive();
      batchTimer.sent(now, 3, false);
    }
  }

  @Test
  void theGapFollowsHowCrowdedTheMachineIs() {
    assertThat(new NodeLoad(1, 1 / 8.0, 0).gapNanos()).isEqualTo(MILLISECOND);
    assertThat(new NodeLoad(1, 2, 0).gapNanos()).isEqualTo(5 * MILLISECOND);
    assertThat(new NodeLoad(1, 153 / 32.0, 0).gapNanos()).isEqualTo(CROWDED_GAP_NANOS);
  }

  @Test
  void aNodeSpendsIdleCoresOnShorterGaps_andOnlyThose() {
    var load = new NodeLoad(10, 2, 0);
    batchTimer = new BatchTimer(0, load);
    var gaps = new ArrayList<Long>();
    long cpu = 0;
    long time = 0;
    for (int cores : new int[] {4, 2, 4, 6}) {
      for (int second = 0; second < 8; second++) {
        cpu += cores * 1000L * MILLISECOND;
        time += 1000 * MILLISECOND;
        load.measure(cpu, time);
      }
      assertThat(gapAfter(200, 3)).as("a busy group").isGreaterThan(2 * MILLISECOND);
      gapAfter(2, 1); // The busy group's slower commits are forgotten.
      gaps.add(gapAfter(2, 1) / 1000);
    }
    assertThat(gaps).containsExactly(5000L, 500L, 500L, 5000L);
  }

  @Test
  void aRoomyMachineCountsAsCrowdedWhileCommitsAreSlowUnlessARepairMakesThemSo() {
    batchTimer = new BatchTimer(0, new NodeLoad(1, 0.8, 0));
    assertThat(gapAfter(2, 1)).isEqualTo(2 * MILLISECOND);

    assertThat(gapAfter(2, 2)).as("jitter").isLessThan(3 * MILLISECOND);
    assertThat(gapAfter(2, 8)).isGreaterThan(CROWDED_GAP_NANOS);
    assertThat(batchTimer.nanosUntilDue(now, true)).isEqualTo(BatchTimer.REPAIR_GAP_NANOS);
  }

  @Test
  void onceItsEntriesHaveCommittedOnlyACrowdedMachineGoesOnYielding() {
    for (double replicasPerCore : new double[] {0.8, 4}) {
      batchTimer = new BatchTimer(now, new NodeLoad(1, replicasPerCore, now));
      gapAfter(2, 1);
      long yielding = gapAfter(2, 40);

      assertThat(yielding).isGreaterThan(BatchTimer.MAX_YIELD_NANOS);
      assertThat(batchTimer.nanosUntilDueAtRest(now, false))
          .isEqualTo(replicasPerCore < 1 ? 2 * MILLISECOND : yielding);
    }
  }

  @Test
  void aBusyGroupFollowsItsCommitsUpToALimit() {
    assertThat(gapAfter(200, 2)).isEqualTo(BatchTimer.BUSY_GAP_NANOS);
    assertThat(gapAfter(200, 7)).isBetween(6 * MILLISECOND, 8 * MILLISECOND);
    assertThat(gapAfter(200, 90))
        .isBetween(BatchTimer.MAX_YIELD_NANOS, CROWDED_GAP_NANOS + BatchTimer.MAX_YIELD_NANOS);
  }

  @Test
  void aQuietGroupYieldsOnlyWhileCommitsAreSlowerThanTheyCanBe() {
    assertThat(gapAfter(5, 30)).as("a slow network").isEqualTo(CROWDED_GAP_NANOS);
    assertThat(gapAfter(2, 45)).isEqualTo(CROWDED_GAP_NANOS + BatchTimer.MAX_YIELD_NANOS);
    assertThat(batchTimer.nanosUntilDue(now, true))
        .as("repair")
        .isBetween(24 * MILLISECOND, 26 * MILLISECOND);
    assertThat(gapAfter(5, 30)).isLessThan(CROWDED_GAP_NANOS + MILLISECOND);
  }

  @Test
  void aGroupThatOnlyAnswersReadsForgetsThatItsCommitsWereSlow() {
    batchTimer = new BatchTimer(0, new NodeLoad(1, 0.8, 0));
    gapAfter(2, 1);
    assertThat(gapAfter(2, 30)).isGreaterThan(CROWDED_GAP_NANOS);

    for (int read = 0; read < 100; read++) {
      now += Math.max(0, batchTimer.nanosUntilDue(now, false));
      batchTimer.sent(now, 1, false);
    }
    assertThat(batchTimer.nanosUntilDue(now, false)).isEqualTo(2 * MILLISECOND);
  }

  private long gapAfter(int inputs, int commitMillis) {
    for (int entry = 0; entry < 100; entry++) {
      now += Math.max(0, batchTimer.nanosUntilDue(now, false));
      batchTimer.sent(now, inputs, false);
      batchTimer.committed(commitMillis * MILLISECOND);
    }
    return batchTimer.nanosUntilDue(now, false);
  }
}
