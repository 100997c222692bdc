package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.replication.LogStatus.Disk;
import dev.unpick.replication.Resumption;
import dev.unpick.replication.disk.OriginalFile;
import dev.unpick.replication.raft.SimulatedCluster.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Groups that go back in time: resumes, restores, and folders of other histories. More seeds:
 *
 * <pre>mvn -pl replication test -Dtest=ResumeSimulationTest -Dfirst=1 -Dseeds=1000</pre>
 */
class ResumeSimulationTest extends SimulatedGroup {
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aResumeAtAnyStepOfAMoveKeepsAllThatASurvivorHas(long seed) throws IOException {
    found(seed);
    beginRandomMove();
    workOnTheMove();
    List<String> gone = shuffled("abc").subList(0, 1 + network.random.nextInt(2));
    List<String> running = List.copyOf(cluster.replicas.keySet());
    for (String name : gone) {
      cluster.cutPower(name);
    }
    // A follower may apply an entry just before its own disk has it.
    network.runFor(100);
    int held = 0;
    for (Replica survivor : List.copyOf(cluster.replicas.values())) {
      held = Math.max(held, survivor.state.size());
      cluster.cutPower(survivor.name);
    }
    List<String> before = List.copyOf(cluster.history.subList(0, held));
    for (String name : running) {
      if (!gone.contains(name)) {
        cluster.start(name, placed);
      }
    }
    network.runFor(3000);
    if (cluster.leaders().isEmpty()) {
      cluster.resume(held);
    }
    write(2);
    assertThat(leader().state).startsWith(before.toArray(String[]::new));
    cluster.removed.addAll(gone);

    for (String name : gone) {
      cluster.start(name, placed);
    }
    network.runFor(3000);
    for (String name : gone) {
      if (status(name).disk() == Disk.SUPERSEDED) {
        wipe(name);
        cluster.start(name, placed);
      }
    }
    finishMove();
  }

  /** The replicas have yet to compare their marks, which can make each start its proof again. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aResumeThatComesBeforeTheLinksAreUpHolds(long seed) throws IOException {
    found(seed);
    for (String name : names("abc")) {
      cluster.cutPower(name);
    }
    for (String name : names("ab")) {
      FileUtils.deleteDirectory(cluster.folder(name).toFile());
    }
    network.cut.addAll(List.of(names("ac"), names("bc")));
    network.after(300, network.cut::clear);
    start("abc", "abc");
    cluster.resume(1);
    finishMove();
    assertThat(leader().state).hasSize(1);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aSurvivorThatFindsTheNewLeaderFirstDoesNotRefuseTheResume(long seed) throws IOException {
    found(seed);
    cluster.kill("c");
    wipe("a");
    wipe("b");
    start("abc", "abc");
    network.runFor(3000);
    var order = cluster.fork().census().resumption(network.now());
    cluster.forgetTerms();
    cluster.tell(names("ca"), log -> log.resume(order));
    finishMove();

    cluster.tell(names("b"), log -> log.resume(order));
    write(1);
    assertThat(leader().state).hasSize(2);
  }

  /** The operator's client has timed out, and its second order has seen no leader yet. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aRepeatedResumeThatMeetsTheElectionOfTheFirstForksNothing(long seed) throws IOException {
    found(seed);
    for (String name : names("abc")) {
      cluster.cutPower(name);
    }
    start("ab", "abc");
    network.runFor(500);
    Resumption order = cluster.fork().census().resumption(network.now());
    cluster.goBackTo(cluster.history.size());
    cluster.tell(order.survivors().subList(0, 1), log -> log.resume(order));
    network.cut.add(names("ab"));
    cluster.tell(order.survivors().subList(1, 2), log -> log.resume(order));
    var seen = cluster.fork().census().resumption(network.now());
    network.cut.clear();
    var a = cluster.replicas.get("a").log;
    var b = cluster.replicas.get("b").log;
    for (int millis = 0; millis < 30_000 && !a.status().leads() && !b.status().leads(); millis++) {
      network.runFor(1);
    }
    List<String> followerFirst = names(a.status().leads() ? "ba" : "ab");
    var again =
        new Resumption(
            seen.from(),
            seen.lineage(),
            seen.term(),
            seen.last(),
            seen.members(),
            followerFirst,
            false,
            0);

    assertThatThrownBy(() -> cluster.tell(followerFirst, log -> log.resume(again)))
        .hasMessageContaining("has moved on");

    write(1);
    assertThat(cluster.fork().sides()).hasSize(1);
  }

  /** The other three can elect a leader without the one that is told first. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void norDoesOneOfFiveVoters(long seed) throws IOException {
    found(seed, "abcde");
    for (String name : names("abcde")) {
      cluster.cutPower(name);
    }
    start("abcd", "abcde");
    network.runFor(500);
    List<String> survivors = cluster.fork().census().survivors();
    cluster.resume(0);
    Resumption again = cluster.fork().census().resumption(network.now());
    String first = again.survivors().getFirst();
    survivors.forEach(other -> network.cut.add(List.of(other, first)));
    survivors.forEach(other -> network.cut.add(List.of(first, other)));
    network.after(network.random.nextInt(3000), network.cut::clear);

    // Its operator's link to the others is slow.
    var obeyed = cluster.replicas.get(first).log.resume(again);
    cluster.runUntil("the first has answered", obeyed::isDone);
    network.runFor(network.random.nextInt(2000));
    if (!obeyed.isCompletedExceptionally()) {
      cluster.forgetTerms();
      cluster.tell(again.survivors().subList(1, 4), log -> log.resume(again));
    }

    cluster.runUntil("the links are back", network.cut::isEmpty);
    network.runFor(1000);
    write(1);
    network.runFor(3000);
    assertThat(cluster.fork().sides()).hasSize(1);
  }

  /** The second order has seen only the replica that the first had reached by then. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void norDoesOneThatOvertakesTheFirst(long seed) throws IOException {
    found(seed, "abcde");
    for (String name : names("abcde")) {
      cluster.cutPower(name);
    }
    start("abcd", "abcde");
    network.runFor(500);
    Resumption order = cluster.fork().census().resumption(network.now());
    List<String> first = order.survivors().subList(0, 1);
    cluster.goBackTo(cluster.history.size());
    cluster.tell(first, log -> log.resume(order));
    Resumption again = cluster.fork().census().resumption(network.now());
    assertThat(again.survivors()).isEqualTo(first);
    cluster.removed.addAll(order.survivors().subList(1, 4));
    cluster.tell(first, log -> log.resume(again));
    order.survivors().forEach(other -> network.cut.add(List.of(other, first.getFirst())));
    order.survivors().forEach(other -> network.cut.add(List.of(first.getFirst(), other)));
    network.after(3000, network.cut::clear);

    cluster.tell(order.survivors().subList(1, 4), log -> log.resume(order));

    for (int millis = 0; millis < 20_000; millis += 10) {
      network.runFor(10);
      assertThat(cluster.leaders()).extracting(it -> it.name).isSubsetOf(first);
    }
    write(1);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void norDoesOneThatIsCutShortWhileItsFirstSurvivorIsAway(long seed) throws IOException {
    found(seed, "abcde");
    for (String name : names("abcde")) {
      cluster.cutPower(name);
    }
    start("abcd", "abcde");
    network.runFor(500);
    Resumption order = cluster.fork().census().resumption(network.now());
    String first = order.survivors().getFirst();
    cluster.goBackTo(cluster.history.size());
    cluster.tell(List.of(first), log -> log.resume(order));
    cluster.kill(first);
    List<String> others = order.survivors().subList(1, 4);
    if (network.random.nextBoolean()) {
      others.forEach(cluster::kill);
      start(String.join("", others), "abcde");
    }
    start("e", "abcde");

    for (int millis = 0; millis < 30_000; millis += 10) {
      network.runFor(10);
      assertThat(cluster.leaders()).isEmpty();
    }
    cluster.resume(0);
    write(1);
  }

  @Test
  void emptyReplicasThatANewStartLeavesOutFoundNoSecondGroup() throws IOException {
    found(1);
    for (String name : names("abc")) {
      wipe(name);
    }
    network.knowThatItHasRun.addAll(names(NODES));
    start("b", "abc");
    start("df", "bdf");
    network.runFor(3000);
    cluster.resume(0);
    write(1);

    names("bdf").forEach(cluster::kill);
    start("df", "bdf");
    network.runFor(5000);

    assertThat(cluster.leaders()).isEmpty();
  }

  /** Every folder is replaced, with its copy or, for one node, with nothing. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aBackupFromAnyStepOfAMoveRestoresAllThatItHad(long seed) throws IOException {
    found(seed);
    beginRandomMove();
    workOnTheMove();
    List<String> before = List.copyOf(cluster.history);
    List<String> running = List.copyOf(cluster.replicas.keySet());
    for (String name : running) {
      cluster.kill(name);
      FileUtils.copyDirectory(cluster.folder(name).toFile(), root.resolve("old-" + name).toFile());
    }
    for (String name : running) {
      cluster.start(name, placed);
    }
    finishMove();
    write(3);

    String lacking = shuffled(NODES).getFirst();
    for (String name : List.copyOf(cluster.replicas.keySet())) {
      stop(name);
      FileUtils.deleteDirectory(cluster.folder(name).toFile());
      if (running.contains(name) && !name.equals(lacking)) {
        Files.move(root.resolve("old-" + name), cluster.folder(name));
      }
    }
    cluster.goBackTo(before.size());
    for (String name : shuffled(NODES)) {
      if (placed.contains(name) || running.contains(name)) {
        cluster.start(name, placed);
        network.runFor(network.random.nextInt(3000));
        for (Replica leader : cluster.leaders()) {
          var _ = leader.write();
        }
      }
    }
    if (resumeIfTooManyForgot()) {
      assertThat(running).as("the nodes, of which one lacks its copy").contains(lacking);
    }
    finishMove();
    assertThat(leader().state).startsWith(before.toArray(String[]::new));
  }

  @Test
  void aStaleSurvivorDoesNotOutvoteTheRest() throws IOException {
    found(1);
    cluster.kill("c");
    start("de", "abcde");
    cluster.runUntil("they may follow", () -> status("d").disk() == Disk.CATCHING_UP);
    CompletableFuture<?> grown = leader().log.changeMembers(placed);
    cluster.runUntil("it has grown", grown::isDone);
    write(3);
    network.runFor(500);
    for (String name : names("abde")) {
      cluster.cutPower(name);
    }
    start("cde", "abcde");
    cluster.resume(cluster.history.size());
    write(1);
    assertThat(leader().state).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodesThatWereDeclaredGoneTakeNoPartWhenTheyReturn(boolean rebooted) throws IOException {
    found(1);
    cluster.kill("c");
    for (int terms = 0; terms < 4; terms++) {
      write(1);
      leader().log.standAgain(leader().term);
      network.runFor(500);
    }
    for (String name : names("ab")) {
      if (rebooted) {
        cluster.cutPower(name);
      } else {
        cluster.kill(name);
      }
    }
    start("c", "abc");
    cluster.resume(1);
    write(2);

    cluster.removed.addAll(names("ab"));
    start("ab", "abc");
    for (int millis = 0; millis < 3000; millis++) {
      network.runFor(1);
      assertThat(cluster.leaders()).extracting(it -> it.name).containsExactly("c");
    }
    assertThat(names("ab")).allMatch(name -> status(name).disk() == Disk.SUPERSEDED);
    assertThat(leader().state).hasSize(3);
  }

  /**
   * Every folder is wiped, or restored from a backup, and the group runs on. Then c comes back with
   * a folder from the forgotten history, which may be behind or ahead. Its machine may have stayed
   * up.
   */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aFolderOfAnEarlierFoundingOrOfAForgottenHistoryTakesNoPart(long seed) throws IOException {
    found(seed);
    boolean restores = seed % 2 == 0;
    Path backup = backUp(restores ? "abc" : "");
    finishMove();
    workThroughElections();
    List<String> machine = List.of("c", "shared-c", "marks-c");
    Path forgotten = Files.createDirectory(root.resolve("forgotten"));
    names("abc").forEach(cluster::kill);
    moveAll(machine, root, forgotten);
    restore(backup, "abc");
    cluster.goBackTo(restores ? 1 : 0);
    finishMove();
    workThroughElections();

    cluster.kill("c");
    moveAll(machine.subList(0, 2 + network.random.nextInt(2)), forgotten, root);
    if (seed % 3 == 0) {
      cluster.cutPower("a");
      cluster.cutPower("b");
      start("ab", "abc");
    }
    cluster.removed.add("c");
    start("c", "abc");
    network.runFor(5000);
    write(2);

    assertThat(status("c").disk()).isEqualTo(Disk.SUPERSEDED);
    assertThat(leader().state).isEqualTo(cluster.history);
    wipe("c");
    finishMove();
  }

  @ParameterizedTest
  @CsvSource({"abc, a, false", "abc, ab, true", "abcde, ab, false", "abcde, abc, true"})
  void theLeadersAfterAMajorityWasEmptyKnowThatEntriesMayBeLost(
      String nodes, String wiped, boolean doubts) throws IOException {
    found(1, nodes);
    long term = leader().term;
    for (String name : names(nodes)) {
      cluster.kill(name);
    }
    for (String name : names(wiped)) {
      FileUtils.deleteDirectory(cluster.folder(name).toFile());
    }

    start(nodes, nodes);
    assertThat(resumeIfTooManyForgot()).isEqualTo(doubts);
    finishMove();
    assertThat(leader().log.doubts().forgotten()).isEqualTo(doubts ? term : 0);
    cluster.kill(leader().name);
    assertThat(leader().log.doubts().forgotten()).isEqualTo(doubts ? term : 0);

    List.copyOf(cluster.replicas.keySet()).forEach(cluster::kill);
    finishMove();
    assertThat(leader().log.doubts().forgotten()).isEqualTo(doubts ? term : 0);
  }

  @ParameterizedTest
  @CsvSource({"a, false", "ab, true", "abc, true"})
  void soDoThoseAfterAMajorityWasRestored_thoughItsMachinesHaveRebooted(
      String restored, boolean doubts) throws IOException {
    found(1);
    Path backup = backUp("abc");
    finishMove();
    for (String name : names("abc")) {
      cluster.cutPower(name);
    }

    restore(backup, restored);
    cluster.forgetTerms();
    start("abc", "abc");
    assertThat(resumeIfTooManyForgot()).isEqualTo(restored.equals("ab"));
    finishMove();

    assertThat(leader().log.doubts().forgotten() > 0).isEqualTo(doubts);
  }

  @Test
  void orWasDeclaredToBe() throws IOException {
    found(1);
    for (String name : names("abc")) {
      cluster.cutPower(name);
      new OriginalFile(cluster.folder(name)).revoke();
    }

    finishMove();

    assertThat(leader().log.doubts().forgotten()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"ab, false", "a, true"})
  void aResumeLosesNothingIfAMajorityHasItsLogs(String survivors, boolean doubts)
      throws IOException {
    found(1);
    for (String name : names("abc")) {
      cluster.cutPower(name);
    }
    start(survivors, "abc");
    network.runFor(500);

    cluster.resume(0);

    assertThat(leader().log.doubts().forgotten() > 0).isEqualTo(doubts);
  }

  /** The move to a, d and e was made once before, in the history that a restore has forgotten. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void twoFoldersOfAForgottenHistoryDeposeNobodyWhenAMovePlacesThem(long seed) throws IOException {
    found(seed);
    Path backup = backUp("abc");
    start("abcde", "ade");
    finishMove();
    workThroughElections();
    List.copyOf(cluster.replicas.keySet()).forEach(cluster::kill);
    restore(backup, "abc");
    cluster.goBackTo(1);
    startUnawareOf("de", "abc", "abc");
    finishMove();
    write(3);
    network.runFor(500);
    cluster.kill("a");
    start("a", "ade");
    network.runFor(1000);

    cluster.removed.addAll(names("de"));
    start("de", "ade");
    network.runFor(5000);

    assertThat(status("a").disk()).isEqualTo(Disk.CURRENT);
    assertThat(cluster.leaders()).extracting(it -> it.name).isSubsetOf(names("abc"));
    assertThat(status("d").waitingFor()).contains("a (its folder has another history)");
    wipe("d");
    wipe("e");
    finishMove();
  }

  @ParameterizedTest(name = "seed {0}, promotion cut {1}, restarted {2}")
  @CsvSource({"1, true, false", "2, true, false", "1, false, false", "1, true, true"})
  void aNewcomerWhosePromotionWasCutCanBeResumed(long seed, boolean cut, boolean restarted)
      throws IOException {
    found(seed);
    start("d", "abd");
    cluster.runUntil("d may follow", () -> status("d").disk() == Disk.CATCHING_UP);
    Replica first = leader();
    long end = first.log.status().last().index();
    names("abc").forEach(name -> network.appendLimit.put(name, end + 1));
    long reach = end + (cut ? 2 : 1);
    network.appendLimit.put("d", reach);
    var _ = first.log.changeMembers(placed);
    cluster.runUntil("d has it", () -> status("d").last().index() == reach);
    for (String name : names("abc")) {
      network.cut.add(List.of(name, "d"));
      network.cut.add(List.of("d", name));
    }
    cluster.cutPower(first.name);
    network.runFor(50);
    network.appendLimit.clear();
    write(1);
    network.cut.clear();
    cluster.runUntil("d follows", () -> cluster.replicas.get("d").state.equals(cluster.history));
    for (String name : names("abc")) {
      if (!name.equals(first.name)) {
        cluster.cutPower(name);
      }
    }
    if (restarted) {
      cluster.kill("d");
      start("d", "abd");
    }
    network.runFor(3000);
    cluster.resume(cluster.history.size());
    write(1);
  }
}
