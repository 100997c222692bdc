package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Twin shops get the same random orders. Where one's coordinator only changes its leader, the
 * other's is resumed from an earlier point. {@code -Dfirst} and {@code -Dseeds} choose others.
 */
final class ResumeIsAFailoverTest {
  private static final Duration SETTLING = Duration.ofSeconds(6);

  static LongStream seeds() {
    long first = Long.getLong("first", 1);
    return LongStream.range(first, first + Long.getLong("seeds", 12));
  }

  private static final class Twin {
    final RandomOrders orders;
    final TillAndLedger shop;
    private final boolean resumes;
    private final List<Group.Point> points = new ArrayList<>();

    Twin(long seed, boolean resumes) {
      this.resumes = resumes;
      orders = new RandomOrders(seed);
      shop = orders.shop;
      points.add(new Group.Point(0, 0));
    }

    /** A third of the time the ledger is down meanwhile, and half of the time leaders change. */
    void work() {
      give(1 + orders.roll(3));
      if (orders.roll(3) == 0) {
        shop.ledger.stop(0);
      }
      give(1 + orders.roll(4));
      if (orders.roll(2) == 0) {
        shop.coordinator.restart();
        give(1);
      }
    }

    private void give(int count) {
      for (int i = 0; i < count; i++) {
        points.add(shop.coordinator.point());
        orders.give(1);
      }
    }

    void loseTheLeader() {
      shop.unpick.cluster().network().dropAll();
      shop.coordinator.stop(0);
      int kept = orders.roll(points.size());
      points.subList(kept + 1, points.size()).clear();
      if (resumes) {
        shop.coordinator.resumeFrom(points.getLast());
      }
    }

    void run(Duration time) {
      shop.unpick.cluster().groups().forEach(Group::start);
      shop.unpick.advance(time);
    }

    RandomOrders.Outcome finish() {
      run(SETTLING);
      orders.give(orders.roll(5));
      run(SETTLING);
      orders.repeatAll();
      return orders.outcome();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void valuesStatesLimitsAuditEntriesAndPaymentsAreTheSame(long seed) {
    assertThat(afterOneLoss(new Twin(seed, true))).isEqualTo(afterOneLoss(new Twin(seed, false)));
  }

  private static RandomOrders.Outcome afterOneLoss(Twin twin) {
    twin.work();
    twin.loseTheLeader();
    return twin.finish();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void alsoAfterASecondLoss_duringTheRebuildingOrLater(long seed) {
    assertThat(afterTwoLosses(new Twin(seed, true)))
        .isEqualTo(afterTwoLosses(new Twin(seed, false)));
  }

  @Test
  void aLimitStillHoldsForWhatADoneRepairHasYetToSend() {
    alsoAfterASecondLoss_duringTheRebuildingOrLater(1194);
  }

  private static RandomOrders.Outcome afterTwoLosses(Twin twin) {
    twin.work();
    twin.loseTheLeader();
    if (twin.orders.roll(2) == 0) {
      twin.run(SETTLING);
      twin.work();
    } else {
      twin.shop.coordinator.start();
      twin.shop.unpick.cluster().timeline().runFor(Duration.ofMillis(twin.orders.roll(12)));
      twin.points.add(twin.shop.coordinator.point());
    }
    twin.loseTheLeader();
    return twin.finish();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void alsoFromAReplacedLeaderThatHadTakenOrdersAlone(long seed) {
    assertThat(afterAStrayLog(new Twin(seed, true)))
        .isEqualTo(afterAStrayLog(new Twin(seed, false)));
  }

  private static RandomOrders.Outcome afterAStrayLog(Twin twin) {
    Group coordinator = twin.shop.coordinator;
    twin.work();
    Group.StrayLog stray = coordinator.strand(Duration.ofSeconds(3));
    for (int order = twin.orders.roll(4); order > 0; order--) {
      coordinator.submitToDeposed(twin.orders.next("stray " + order), _ -> {});
      twin.shop.unpick.cluster().timeline().runFor(Duration.ofMillis(10));
    }
    twin.give(3);
    twin.shop.unpick.cluster().network().dropAll();
    coordinator.stop(0);
    if (twin.resumes) {
      coordinator.resumeFrom(stray.point());
      stray.commitTheRest();
    }
    return twin.finish();
  }

  /** The last pages may have been only there, so some effects then wait for another approval. */
  @ParameterizedTest
  @MethodSource("seeds")
  void ifAKeeperIsResumedToo_theOtherGivesBackEveryOrder(long seed) {
    RandomOrders.Outcome resumed = afterAKeepersLoss(new Twin(seed, true));
    RandomOrders.Outcome failedOver = afterAKeepersLoss(new Twin(seed, false));

    assertThat(resumed.values()).isEqualTo(failedOver.values());
    assertThat(resumed.audit()).isEqualTo(failedOver.audit());
    assertThat(resumed.payments()).isEqualTo(failedOver.payments());
    assertThat(resumed.repairs()).noneMatch(it -> it.contains("lost by"));
  }

  private static RandomOrders.Outcome afterAKeepersLoss(Twin twin) {
    Group.Point sales = twin.shop.till.point();
    twin.give(2 + twin.orders.roll(6));
    twin.loseTheLeader();
    twin.shop.till.resumeFrom(sales);
    twin.run(SETTLING);
    TestCluster unpick = twin.shop.unpick;
    for (RepairView repair : unpick.repairs()) {
      if (unpick.show(repair).state() == RepairView.State.NEEDS_APPROVAL) {
        unpick.order(new Control.Apply(unpick.author(), repair.id(), Control.Apply.NO_LIMIT));
        twin.run(SETTLING);
      }
    }
    return twin.orders.outcome();
  }
}
