package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.raft.SimulatedCluster.Replica;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Faults that strike a group while it sleeps. */
class SleepSimulationTest extends SimulatedGroup {
  enum Fault {
    KILL,
    POWER_CUT,
    CUT_OFF,
    PAUSE,
    WIPE
  }

  @Test
  void anIdleGroupSendsOnlyItsShareOfItsNodesHeartbeats() throws IOException {
    found(1);
    assertSleeps();
  }

  @Test
  void itSleepsBesideADeadFollower_whichCatchesUpWithNoFurtherWrite() throws IOException {
    found(1);
    String follower = follower();
    cluster.kill(follower);
    write(2);
    assertSleeps();

    cluster.start(follower, placed);
    cluster.runUntil("it has caught up", () -> isWhole(follower));
  }

  @ParameterizedTest
  @EnumSource
  void aSleepingLeaderIsReplacedWithinASecond(Fault fault) throws IOException {
    found(1);
    assertSleeps();
    Replica old = leader();
    long start = network.now();

    strike(fault, old.name);

    CompletableFuture<Boolean> written = awaitSuccessor(old).write();
    cluster.runUntil("it has written", () -> written.getNow(false));
    assertThat(network.now() - start).isLessThan(fault == Fault.KILL ? 150 : 1000);
  }

  @Test
  void aLeaderThatSleptThroughItsReplacementConfirmsNoRead() throws IOException {
    found(1);
    assertSleeps();
    Replica old = leader();
    strike(Fault.PAUSE, old.name);
    cluster.runUntil("it has written", awaitSuccessor(old).write()::isDone);
    assertThat(old.log.status().leads()).isTrue();

    heal();
    CompletableFuture<Boolean> confirmed = old.log.confirmLeadership(old.term);

    cluster.runUntil("it is decided", confirmed::isDone);
    assertThat(confirmed.join()).isFalse();
  }

  @Test
  void aLeaderWhoseDiskHungInItsSleepIsReplacedOnceItWrites() throws IOException {
    found(1);
    assertSleeps();
    Replica old = leader();
    network.diskMillis.put(old.name, Integer.MAX_VALUE - 1);

    var _ = old.write();

    assertThat(awaitSuccessor(old).state).hasSize(2);
  }

  /** A busy leader sends to one follower only now and then. That falls due as it steps down. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aBusyLeaderWhoseDiskHangsStepsDownAndGoesOnAsAFollower(long seed) throws IOException {
    found(seed);
    Replica old = leader();
    network.diskMillis.put(old.name, Integer.MAX_VALUE - 1);

    var _ = old.write();
    network.runFor(4450 + network.random.nextInt(100));
    for (int write = 0; write < 12 + seed % 2; write++) {
      var _ = old.write();
      network.runFor(30);
    }

    Replica next = awaitSuccessor(old);
    cluster.runUntil("it follows", () -> next.name.equals(old.log.status().leader()));
  }

  /** No write comes between a fault and the recovery, so none can be what wakes the group. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void itRecoversAndSleepsAgain(long seed) throws IOException {
    found(seed, seed % 3 == 0 ? "abcde" : "abc");
    network.sharesSyncs = seed % 2 == 0;
    for (int round = 0; round < 6; round++) {
      write(network.random.nextInt(2));
      network.runFor(network.random.nextInt(1000));
      network.lossPercent = network.random.nextInt(20);
      strike(
          Fault.values()[network.random.nextInt(Fault.values().length)],
          network.random.nextBoolean() ? leader().name : follower());
      network.runFor(network.random.nextInt(5000));
      heal();
      cluster.leaders().forEach(Replica::confirm);
      cluster.runUntil("it is whole", () -> placed.stream().allMatch(this::isWhole));
      assertSleeps();
    }
  }

  private void assertSleeps() {
    network.runFor(5000);
    network.sent.clear();
    network.runFor(2000);
    assertThat(network.sent)
        .hasSize(1)
        .containsEntry(Message.Bundle.class, 10 * (placed.size() - 1));
    assertThat(cluster.replicas.keySet())
        .allMatch(name -> leader().name.equals(status(name).leader()));
  }

  private void strike(Fault fault, String name) throws IOException {
    switch (fault) {
      case KILL -> cluster.kill(name);
      case POWER_CUT -> cluster.cutPower(name);
      case WIPE -> wipe(name);
      case CUT_OFF ->
          placed.forEach(
              peer -> network.cut.addAll(List.of(List.of(name, peer), List.of(peer, name))));
      case PAUSE -> {
        network.frozen.add(cluster.replicas.get(name).log);
        strike(Fault.CUT_OFF, name);
      }
    }
  }

  private void heal() throws IOException {
    network.cut.clear();
    network.frozen.clear();
    network.lossPercent = 0;
    for (String name : placed) {
      if (!cluster.replicas.containsKey(name)) {
        cluster.start(name, placed);
      }
    }
  }

  private Replica awaitSuccessor(Replica old) {
    cluster.runUntil("another leads", () -> !List.of(old).containsAll(cluster.leaders()));
    return cluster.leaders().stream().filter(it -> !it.equals(old)).findFirst().orElseThrow();
  }

  private String follower() {
    return placed.stream().filter(name -> !name.equals(leader().name)).findFirst().orElseThrow();
  }
}
