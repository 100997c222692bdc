package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.Fork;
import dev.unpick.replication.LogStatus.Disk;
import dev.unpick.replication.Resumption;
import dev.unpick.replication.raft.SimulatedCluster.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two histories of one group meet. One side stops, an operator names either as the winner, and the
 * group then has all that was acknowledged there and nothing of the other. More seeds:
 *
 * <pre>mvn -pl replication test -Dtest=ForkSimulationTest -Dfirst=1 -Dseeds=1000</pre>
 */
class ForkSimulationTest extends SimulatedGroup {
  private record Side(List<String> nodes, List<String> acknowledged) {}

  /** They see only that c is silent, and so have to serve. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aGoneMajorityServesUntilItReachesASurvivor_andThenKeepsWhatItSaved(long seed)
      throws IOException {
    found(seed);
    cluster.forked = true;
    names("ab").forEach(cluster::kill);
    resumeFromC();
    Side survivor = workOn(network.random.nextBoolean() ? "c" : "cde");
    stopAll();
    start("ab", "abc");
    Side gone = work("ab");

    start(String.join("", survivor.nodes()), "abc");

    meetAndChoose(survivor, gone);
  }

  /** To a and b this looks just like the test above. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aFolderWhoseForgottenHistoryHadAResumeReplacesNothing(long seed) throws IOException {
    found(seed);
    cluster.forked = true;
    Path backup = backUp(seed % 2 == 0 ? "abc" : "");
    stopAll();
    start("c", "abc");
    resumeFromC();
    Side forgotten = work("c");
    Side restored = restoreAndBringBackC(backup);

    meetAndChoose(forgotten, restored);
  }

  /** The move to a, d and e was made once before, and a is cut off while it is tried again. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void norDoTwoForgottenFoldersThatHaveElectedARival(long seed) throws IOException {
    found(seed);
    cluster.forked = true;
    Path backup = backUp("abc");
    start("abc", "abc");
    workOn("ade");
    List.copyOf(cluster.replicas.keySet()).forEach(cluster::kill);
    restore(backup, "abc");
    start("de", "ade");
    Side rival = work("de");
    for (String one : names("abc")) {
      for (String other : names("de")) {
        network.cut.addAll(List.of(List.of(one, other), List.of(other, one)));
      }
    }
    startUnawareOf("de", "abc", "abc");
    meetAndChoose(rival, work("abc"));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aGoneNodeWaitsForAChoiceOnlyIfItHasMoreThanTheSurvivor(long seed) throws IOException {
    found(seed);
    workThroughElections();
    stop("a");
    work("bc");
    boolean hasMore = seed % 2 == 0;
    if (hasMore) {
      finishMove();
      stop("c");
      work("ab");
    }
    stopAll();
    cluster.forked = true;
    start("c", "abc");
    resumeFromC();
    work("c");

    start("ab", "abc");
    network.runFor(3000);

    for (String name : names("ab")) {
      assertThat(status(name).disk()).isEqualTo(Disk.SUPERSEDED);
      assertThat(cluster.fork().needsChoiceFor(name)).isEqualTo(hasMore);
    }
  }

  /** K215. A round trip takes a few milliseconds here. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void theRulingSideSavesNothingOnceItHasMetARivalWithWritesOfItsOwn(long seed) throws IOException {
    found(seed);
    cluster.forked = true;
    names("ab").forEach(cluster::kill);
    resumeFromC();
    for (String one : names("ab")) {
      for (String other : names("cde")) {
        network.cut.addAll(List.of(List.of(one, other), List.of(other, one)));
      }
    }
    workOn(seed % 2 == 0 ? "c" : "cde");
    start("ab", "abc");
    work("ab");

    network.cut.clear();
    cluster.runUntil("they meet", () -> leadersAmong("ab").isEmpty());
    network.runFor(200);

    for (int tenths = 0; tenths < 50; tenths++) {
      assertThat(cluster.leaders()).isEmpty();
      network.runFor(100);
    }
    assertThat(cluster.fork().isContested()).isTrue();
  }

  /** The choice is one for all groups, so it could drop what this one saves too. */
  @Test
  void norOnceThatRivalContestsAnotherGroup() throws IOException {
    found(1);
    network.runFor(1000);
    cluster.forked = true;
    names("ab").forEach(cluster::kill);
    resumeFromC();
    work("c");
    start("a", "abc");
    work("c");

    leader().log.contestedBy(names("f"));
    work("c");
    leader().log.contestedBy(names("a"));
    network.runFor(200);

    assertThat(cluster.leaders()).isEmpty();
  }

  @Test
  void historiesDifferHoweverManyLeadersOneHasHadSince() throws IOException {
    found(1);
    elect(5);
    Path backup = backUp("abc");
    cluster.forked = true;
    start("abc", "abc");
    elect(140);
    Side forgotten = new Side(names("c"), work("abc").acknowledged());
    Side restored = restoreAndBringBackC(backup);

    assertThat(cluster.fork().dividesSurvivors()).isTrue();
    meetAndChoose(forgotten, restored);
  }

  private void meetAndChoose(Side one, Side other) throws IOException {
    network.cut.clear();
    network.lossPercent = network.random.nextInt(20);
    for (int step = 0; step < 20; step++) {
      for (Replica leader : cluster.leaders()) {
        var _ = leader.write();
      }
      network.runFor(network.random.nextInt(200));
    }
    network.lossPercent = 0;
    network.runFor(5000);
    assertThat(cluster.leaders()).hasSizeLessThan(2);
    assertThat(cluster.fork().sides())
        .allMatch(side -> side.ownEntries() > 0)
        .extracting(Fork.Side::nodes)
        .containsExactlyInAnyOrder(one.nodes(), other.nodes());
    assertThat(cluster.replicas.values())
        .anyMatch(it -> it.log.isDisputed() && cluster.fork().needsChoiceFor(it.name));
    Side winner = network.random.nextBoolean() ? one : other;
    List<String> kept = acknowledgedByNow(winner);
    var setAside = new ArrayList<>(acknowledgedByNow(winner.equals(one) ? other : one));
    setAside.removeAll(kept);

    choose(shuffled(String.join("", winner.nodes())).getFirst());

    work(String.join("", cluster.replicas.keySet()));
    assertThat(leader().state)
        .startsWith(kept.toArray(String[]::new))
        .doesNotContainAnyElementsOf(setAside);
    cluster.goBackTo(0);
    cluster.history.addAll(leader().state);
    cluster.forked = false;
    finishMove();
  }

  /** As a node does it. Half of the time an earlier try was cut short. */
  private void choose(String winner) throws IOException {
    if (network.random.nextBoolean()) {
      List<String> holders = cluster.fork().holders();
      cluster.tell(holders.subList(0, 1 + network.random.nextInt(holders.size())), RaftGroup::halt);
      network.runFor(2000);
    }
    Fork fork = cluster.fork();
    List<String> losers = fork.losersTo(winner);
    cluster.tell(losers, RaftGroup::lose);
    if (!cluster.fork().outranksLosers(winner)) {
      cluster.tell(fork.holders(), RaftGroup::halt);
      fork = cluster.fork();
      Resumption order = fork.resumptionWithout(losers, 0, network.now());
      cluster.tell(fork.without(losers).survivors(), log -> log.resume(order));
    }
    for (String loser : losers) {
      wipe(loser);
      cluster.start(loser, placed);
    }
  }

  private List<String> acknowledgedByNow(Side side) {
    List<String> longest = side.acknowledged();
    for (String name : side.nodes()) {
      List<String> state = cluster.replicas.get(name).state;
      int both = Math.min(state.size(), longest.size());
      assertThat(state.subList(0, both)).isEqualTo(longest.subList(0, both));
      longest = state.size() > both ? List.copyOf(state) : longest;
    }
    return longest;
  }

  private Side restoreAndBringBackC(Path backup) throws IOException {
    List<String> machine = List.of("c", "shared-c", "marks-c");
    Path forgotten = Files.createDirectory(root.resolve("forgotten"));
    stopAll();
    moveAll(machine, root, forgotten);
    restore(backup, "abc");
    start("abc", "abc");
    var restored = new Side(names("ab"), work("abc").acknowledged());
    stop("c");
    moveAll(machine, forgotten, root);
    start("c", "abc");
    return restored;
  }

  private void resumeFromC() {
    network.runFor(1000);
    cluster.runUntil("c does not lead", () -> !status("c").leads());
    cluster.resume(0);
  }

  private Side workOn(String nodes) throws IOException {
    for (String name : names(nodes)) {
      if (!cluster.replicas.containsKey(name)) {
        cluster.start(name, names(nodes));
      }
    }
    cluster.runUntil(
        "the group is on " + nodes,
        () -> {
          for (Replica leader : cluster.leaders()) {
            var _ = leader.log.changeMembers(names(nodes));
          }
          return names(nodes).stream()
              .map(this::status)
              .allMatch(
                  it ->
                      it.disk() == Disk.CURRENT
                          && !it.changingMembers()
                          && it.members().stream().sorted().toList().equals(names(nodes)));
        });
    return work(nodes);
  }

  /** Writes, elections and snapshots, at whichever of these nodes leads. */
  private Side work(String nodes) {
    for (int rounds = network.random.nextInt(3); ; rounds--) {
      network.runFor(2000);
      cluster.runUntil("one of " + nodes + " leads", () -> !leadersAmong(nodes).isEmpty());
      Replica leader = leadersAmong(nodes).getFirst();
      var committed = leader.write();
      network.runFor(1000);
      assertThat(committed).isCompletedWithValue(true);
      if (rounds == 0) {
        return new Side(names(nodes), List.copyOf(leader.state));
      } else if (network.random.nextBoolean()) {
        var _ = leader.log.snapshot();
      } else {
        leader.log.standAgain(leader.term);
      }
    }
  }

  private List<Replica> leadersAmong(String nodes) {
    return cluster.leaders().stream().filter(it -> nodes.contains(it.name)).toList();
  }

  private void elect(int times) {
    for (int i = 0; i < times; i++) {
      leader().log.standAgain(leader().term);
      network.runFor(500);
    }
  }

  private void stopAll() throws IOException {
    for (String name : List.copyOf(cluster.replicas.keySet())) {
      stop(name);
    }
  }
}
