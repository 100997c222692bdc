package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.replica.Balancer.Load;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Three machines with 250 groups, as in the peak season, unless a test says otherwise. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4})
class LeadersSettleTest {
  private final long seed;
  private final ModelMachines model;
  private final ModelMachines.Machine first;

  LeadersSettleTest(long seed) {
    this.seed = seed;
    model = new ModelMachines(1, 250, seed);
    first = model.machine(0);
    model.run(70);
  }

  @Test
  void nothingMovesBetweenMachinesThatDifferALittle_orAreAllSlow() {
    var random = new Random(seed);
    model.load = Load.PRESSED;
    model.machines.forEach(it -> it.steal = () -> 0.3 * random.nextDouble());
    assertThat(model.run(300)).isZero();

    model.machines.forEach(it -> it.paused = _ -> 0.5);
    model.machines.forEach(it -> it.writeMillis = () -> 50);
    assertThat(model.run(60)).isZero();
  }

  @Test
  void aMachineAtHalfSpeedKeepsSomeLeaders_andIsTriedEverMoreRarely() {
    first.steal = () -> 0.5;
    assertThat(model.run(22)).isLessThanOrEqualTo(55);
    assertThat(first.leads()).isBetween(30, 45);
    assertThat(first.paces().trouble()).hasValue(Paces.WITHHELD);
    assertThat(model.run(400)).isLessThanOrEqualTo(300);

    model.load = Load.PRESSED;
    assertThat(model.run(300)).isZero();
  }

  /** As on virtual machines, where that came and went, and ended once they had more to do. */
  @Test
  void oneWithTimeToSpareKeepsAll_howeverLateItsHostWakesIt() {
    var random = new Random(seed);
    first.steal = () -> 0.2 + 0.1 * random.nextDouble();
    first.paused = _ -> 0.25 + 0.2 * random.nextDouble();
    assertThat(model.run(300)).isZero();
    assertThat(first.paces().trouble()).hasValue(Paces.PAUSED);

    model.load = Load.IDLE;
    first.steal = () -> 0.8;
    assertThat(model.run(300)).isZero();
  }

  @Test
  void aSwitchMovesOnlyASickMachinesLeaders_unlessItDragsOn() {
    model.load = Load.SWITCHING;
    first.steal = () -> 0.5;
    assertThat(model.run(LeaderShares.SWITCH_ROUNDS)).isZero();
    assertThat(model.run(5)).isPositive();

    model.load = Load.BUSY;
    model.run(1);
    model.load = Load.SWITCHING;
    first.writeMillis = () -> 5000;
    model.run(4);
    assertThat(first.leads()).isZero();
  }

  @Test
  void onceTrafficHasEndedTwoCalmMinutesAreEnough_howeverOftenItHasRelapsed() {
    first.paused = leaders -> leaders > 70 ? 0.3 : 0;
    model.run(600);
    first.paused = _ -> 0;
    assertThat(model.run(200)).isZero();

    model.load = Load.IDLE;
    model.run(20);
    assertThat(model.misplaced()).isZero();
  }

  @Test
  void twoSlowMachinesDoNotGiveEverythingToTheThird() {
    first.steal = () -> 0.5;
    model.machine(1).steal = () -> 0.5;
    model.load = Load.PRESSED;
    assertThat(model.run(300)).isLessThanOrEqualTo(80);
    assertThat(model.machine(2).leads()).isBetween(135, 155);
  }

  @Test
  void aHostThatIsSlowByFitsMovesLeadersEverMoreRarely() {
    var second = new AtomicInteger();
    first.steal = () -> second.incrementAndGet() % 40 < 10 ? 0.6 : 0;
    model.load = Load.PRESSED;
    assertThat(model.run(200)).isLessThanOrEqualTo(150);
    assertThat(model.run(800)).isZero();
  }

  @Test
  void aDiskThatIsSlowEveryFewSecondsLosesItsLeadersOnce() {
    var second = new AtomicInteger();
    first.writeMillis = () -> second.incrementAndGet() % 12 < 4 ? 50 : 1;
    model.load = Load.IDLE;
    assertThat(model.run(600)).isBetween(84, 90);
    assertThat(first.leads()).isZero();
  }

  @Test
  void aMachineThatIsWellOnlyWithFewLeadersKeepsThose_andIsTriedEverMoreRarely() {
    first.paused = leaders -> leaders > 70 ? 0.3 : 0;
    assertThat(model.run(600)).isLessThanOrEqualTo(200);
    assertThat(first.leads()).isBetween(55, 70);
    assertThat(model.run(600)).isZero();
  }

  @Test
  void aSickMachineLosesAllWithinFourSeconds_evenlyAndInARepairToo_andGetsThemBack() {
    model.load = Load.PRESSED;
    first.paused = _ -> 0.5;
    assertThat(model.run(4)).isEqualTo(84);
    assertThat(model.counts().subList(1, 3)).allMatch(it -> Math.abs(it - 125) <= 3);
    assertThat(first.paces().problem()).isEqualTo(Paces.PAUSED);

    model.load = Load.BUSY;
    first.paused = _ -> 0;
    model.run(50);
    assertThat(model.misplaced()).isZero();
  }

  @Test
  void aStalledDiskLosesItsLeadersBesideOneLastFellowToo() {
    model.machine(2).kill();
    model.run(30);
    first.writeMillis = () -> 5000;
    model.run(4);
    assertThat(first.leads()).isZero();
    assertThat(first.paces().problem()).isEqualTo(Paces.SLOW_DISK);
    assertThat(model.run(300)).isZero();
  }

  @Test
  void soDoesAPausedMachine_aThirdAtATime() {
    model.machine(2).kill();
    model.run(30);
    first.paused = _ -> 0.5;
    model.run(6);
    assertThat(first.leads()).isBetween(90, 110);
    model.run(9);
    assertThat(first.leads()).isZero();
  }

  @Test
  void survivorsShareALostZonesGroupsWithinSeconds_andItGetsThemBackAfterTheRepair() {
    model.load = Load.PRESSED;
    first.kill();
    assertThat(model.counts()).containsExactly(0, 167, 83);
    assertThat(model.run(8)).isLessThanOrEqualTo(42);
    assertThat(model.machine(1).leads()).isBetween(123, 128);
    assertThat(model.run(60)).isZero();

    first.start();
    assertThat(model.run(LeaderShares.PRESSED_ROUNDS - 1)).isZero();
    model.load = Load.BUSY;
    assertThat(model.run(30)).isEqualTo(84);
    assertThat(model.misplaced()).isZero();
  }

  @Test
  void aRepairThatNeverEndsDoesNotKeepThemForGood() {
    model.load = Load.PRESSED;
    first.kill();
    model.run(30);
    first.start();
    model.run(LeaderShares.PRESSED_ROUNDS + 30);
    assertThat(model.misplaced()).isZero();
  }

  @Test
  void aMachineThatWasSlowBeforeTakesItsHalfWhenAZoneIsLost() {
    var second = new AtomicInteger();
    first.writeMillis = () -> second.incrementAndGet() % 40 < 4 ? 50 : 1;
    model.run(200);
    assertThat(first.leads()).isZero();

    first.writeMillis = () -> 1;
    model.load = Load.PRESSED;
    model.machine(1).kill();
    model.run(15);
    assertThat(first.leads()).isBetween(120, 130);
  }

  @Test
  void oneThatStillRunsAtHalfSpeedTakesAQuarter() {
    first.steal = () -> 0.5;
    model.run(60);
    model.load = Load.PRESSED;
    model.machine(1).kill();
    model.run(25);
    assertThat(first.leads()).isBetween(55, 70);
    assertThat(model.run(300)).isLessThanOrEqualTo(5);
  }

  @Test
  void survivorsThatCannotCarryTheLoadDoNotPassItToAndFro() {
    model.machines.forEach(it -> it.paused = leaders -> leaders > 135 ? 0.5 : 0);
    first.paused = leaders -> leaders > 110 ? 0.5 : 0;
    model.load = Load.PRESSED;
    model.machine(2).kill();
    model.run(300);
    assertThat(first.leads()).isBetween(60, 190);
    assertThat(model.run(600)).isLessThanOrEqualTo(150);
  }

  @Test
  void busyLeadersGoBackOnceTheNodeIsWarmAndCurrent_twiceAsManyEachSecond() {
    first.kill();
    model.run(30);
    first.start();
    first.isCold = true;
    assertThat(model.run(15)).isZero();
    first.isCold = false;
    first.isCatchingUp = true;
    assertThat(model.run(15)).isZero();

    first.isCatchingUp = false;
    List<Integer> bySecond = new ArrayList<>();
    for (int second = 0; second < 3; second++) {
      bySecond.add(model.run(1));
    }
    assertThat(bySecond).containsExactly(2, 4, 8);
  }

  @Test
  void idleOnesGoBackAfterFiveSeconds_toAColdNodeToo() {
    model.load = Load.IDLE;
    first.kill();
    model.run(30);
    first.start();
    first.isCold = true;

    assertThat(model.run(LeaderShares.FIT_ROUNDS - 1)).isZero();
    assertThat(model.run(3)).isGreaterThanOrEqualTo(16);
    model.run(10);
    assertThat(model.misplaced()).isZero();
  }

  @Test
  void busyOnesWaitFiveSecondsToo() {
    first.kill();
    model.run(30);
    first.start();

    assertThat(model.run(LeaderShares.FIT_ROUNDS - 1)).isZero();
    assertThat(model.run(3)).isPositive();
  }

  @Test
  void inZonesOfSeveralMachinesToo() {
    var wide = new ModelMachines(4, 996, seed);
    wide.run(70);
    wide.load = Load.PRESSED;
    wide.machines.subList(0, 4).forEach(ModelMachines.Machine::kill);
    assertThat(wide.run(20)).isLessThanOrEqualTo(185);
    assertThat(wide.counts().subList(4, 12)).allMatch(it -> Math.abs(it - 125) <= 6);

    wide.load = Load.BUSY;
    wide.machines.subList(0, 4).forEach(ModelMachines.Machine::start);
    assertThat(wide.run(90)).isLessThanOrEqualTo(400);
    assertThat(wide.misplaced()).isZero();
  }

  @Test
  void aFewGroupsGoToTheirPreferredNodes_andAreNotLevelledMeanwhile() {
    var small = new ModelMachines(1, 4, seed);
    small.run(70);
    small.machine(0).kill();
    assertThat(small.run(30)).isZero();
    small.machine(0).start();
    assertThat(small.run(10)).isEqualTo(2);
    assertThat(small.misplaced()).isZero();
  }
}
