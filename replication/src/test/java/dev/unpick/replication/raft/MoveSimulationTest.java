package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.knownbugs.KnownBug;
import dev.unpick.replication.LogStatus;
import dev.unpick.replication.LogStatus.Disk;
import dev.unpick.replication.raft.SimulatedCluster.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Groups that are not where their cluster file says, and resumes. More seeds:
 *
 * <pre>mvn -pl replication test -Dtest=MoveSimulationTest -Dfirst=1 -Dseeds=1000</pre>
 */
class MoveSimulationTest {
  private static final String NODES = "abcdef";

  @TempDir Path root;

  private SimulatedCluster cluster;
  private SimulatedNetwork network;
  private List<String> placed;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 12))
        .map(seed -> seed + Long.getLong("first", 1));
  }

  @AfterEach
  void check() {
    cluster.close();
    assertThat(cluster.violations).isEmpty();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aWipedOldOrDeadNodeAtAnyStepOfAMoveLosesNothing(long seed) throws IOException {
    found(seed);
    Random random = network.random;
    String victim = shuffled("abc").getFirst();
    FileUtils.copyDirectory(cluster.folder(victim).toFile(), root.resolve("old").toFile());
    String lagging = shuffled("abc".replace(victim, "")).getFirst();
    cluster.kill(lagging);
    write(3);
    beginRandomMove();
    if (random.nextBoolean()) {
      cluster.start(lagging, placed);
    }
    workOnTheMove();

    stop(victim);
    if (seed % 3 != 0) {
      FileUtils.deleteDirectory(cluster.folder(victim).toFile());
    }
    if (seed % 3 == 1) {
      Files.move(root.resolve("old"), cluster.folder(victim));
    }
    // Any of the others may be away too, and they come back in any order.
    for (String name : List.copyOf(cluster.replicas.keySet())) {
      if (random.nextBoolean()) {
        stop(name);
      }
    }
    for (String name : shuffled(NODES)) {
      if (!cluster.replicas.containsKey(name) && (placed.contains(name) || "abc".contains(name))) {
        cluster.start(name, placed);
        network.runFor(random.nextInt(3000));
        for (Replica leader : cluster.leaders()) {
          var _ = leader.write();
        }
      }
    }
    finishMove();
  }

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
    finishMove();
    assertThat(leader().state).startsWith(before.toArray(String[]::new));
  }

  @Test
  void blankReplicasFoundNothingWhileANodeThatMayHoldTheGroupIsSilent() throws IOException {
    found(1);
    names("bc").forEach(cluster::kill);
    wipe("a");
    start("ade", "ade");
    network.runFor(5000);
    assertThat(cluster.leaders()).isEmpty();
    assertThat(status("d").waitingFor()).containsExactly("b", "c");

    start("bc", "ade");
    finishMove();
  }

  @Test
  void aWipedReplicaThatAMoveIsToLeaveAloneFoundsNothing() throws IOException {
    found(1);
    wipe("a");
    start("a", "a");
    finishMove();
    write(1);
    assertThat(leader().state).hasSize(2);
  }

  @Test
  void newcomersDoNotVouchForAWipedMember() throws IOException {
    found(1);
    cluster.kill("c");
    write(3);
    start("de", "bde");
    network.runFor(2000);
    cluster.kill("a");
    wipe("b");
    start("bc", "bde");
    network.runFor(5000);
    assertThat(cluster.leaders()).isEmpty();
    assertThat(status("b").waitingFor()).containsExactly("a");

    start("a", "bde");
    finishMove();
  }

  @Test
  void anEntryThatOnlyALearnerHasHoldsNobodyUp() throws IOException {
    found(1);
    start("d", "abd");
    cluster.runUntil("d may follow", () -> status("d").disk() == Disk.CATCHING_UP);
    Replica leader = leader();
    long end = leader.log.status().last().index();
    names("abc").forEach(name -> network.appendLimit.put(name, end + 1));
    network.appendLimit.put("d", end + 2);
    var _ = leader.log.changeMembers(placed);
    var _ = leader.write();
    cluster.runUntil("d has more", () -> status("d").last().index() > end + 1);
    for (String name : names("abc")) {
      cluster.cutPower(name);
    }
    FileUtils.deleteDirectory(cluster.folder(leader.name).toFile());
    network.appendLimit.clear();
    cluster.kill("d");
    start("dabc", "abd");
    finishMove();
  }

  @Test
  void aDiskFromBeforeAMoveIsRefilled() throws IOException {
    found(1);
    FileUtils.copyDirectory(cluster.folder("b").toFile(), root.resolve("old").toFile());
    start("de", "bde");
    finishMove();
    names("ac").forEach(cluster::kill);
    wipe("b");
    Files.move(root.resolve("old"), cluster.folder("b"));
    start("b", "bde");
    finishMove();
  }

  @Test
  void aDiskFromWhenItsReplicaWasTheOnlyOneDoesNotLeadAlone() throws IOException {
    found(1, "a");
    FileUtils.copyDirectory(cluster.folder("a").toFile(), root.resolve("old").toFile());
    start("bc", "abc");
    finishMove();
    write(2);
    wipe("a");
    Files.move(root.resolve("old"), cluster.folder("a"));

    start("a", "abc");
    network.runFor(3000);
    write(1);
    finishMove();
  }

  @Test
  void aNewcomerFindsTheLeaderAlthoughNoNodeOfThePlacementKnowsIt() throws IOException {
    found(1);
    cluster.kill("b");
    start("de", "dbe");
    write(1);
    cluster.runUntil("d knows", () -> leader().name.equals(cluster.replicas.get("d").log.leader()));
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
    Path backup = Files.createDirectory(root.resolve("backup"));
    for (String name : restores ? names("abc") : List.<String>of()) {
      cluster.kill(name);
      FileUtils.copyDirectory(cluster.folder(name).toFile(), backup.resolve(name).toFile());
      Path shared = Files.createDirectories(root.resolve("shared-" + name));
      FileUtils.copyDirectoryToDirectory(shared.toFile(), backup.toFile());
    }
    finishMove();
    workThroughElections();
    List<String> machine = List.of("c", "shared-c", "marks-c");
    Path forgotten = Files.createDirectory(root.resolve("forgotten"));
    names("abc").forEach(cluster::kill);
    moveAll(machine, root, forgotten);
    for (String name : List.of("a", "b", "c", "shared-a", "shared-b", "shared-c")) {
      FileUtils.deleteDirectory(root.resolve(name).toFile());
      moveAll(List.of(name), backup, root);
    }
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
    start("c", "abc");
    network.runFor(5000);
    write(2);

    assertThat(status("c").disk()).isEqualTo(Disk.SUPERSEDED);
    assertThat(leader().state).isEqualTo(cluster.history);
    wipe("c");
    finishMove();
  }

  private void workThroughElections() throws IOException {
    for (int terms = network.random.nextInt(4); terms >= 0; terms--) {
      write(1 + network.random.nextInt(3));
      if (terms > 0) {
        leader().log.standAgain(leader().term);
      }
      network.runFor(500);
      finishMove();
    }
  }

  private static void moveAll(List<String> names, Path from, Path to) throws IOException {
    for (String name : names) {
      if (Files.exists(from.resolve(name))) {
        FileUtils.deleteDirectory(to.resolve(name).toFile());
        Files.move(from.resolve(name), to.resolve(name));
      }
    }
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

    finishMove();
    assertThat(leader().log.doubtedTerm()).isEqualTo(doubts ? term : 0);
    cluster.kill(leader().name);
    assertThat(leader().log.doubtedTerm()).isEqualTo(doubts ? term : 0);
  }

  @Test
  void aGoneMajorityThatReachesNoSurvivorElectsNobody() throws IOException {
    found(1);
    names("ab").forEach(cluster::kill);
    cluster.resume(1);
    leader();
    cluster.kill("c");
    cluster.forgetTerms();

    start("ab", "abc");
    network.runFor(5000);

    KnownBug.stillBreaks(() -> assertThat(cluster.leaders()).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"d", "g"})
  void aFileThatHasDroppedEveryHolderFoundsNothing(String knowing) throws IOException {
    found(1);
    cluster.nodes.removeAll(names("abc"));
    cluster.nodes.add("g");
    network.knowThatItHasRun.add(knowing);
    names("abc").forEach(cluster::kill);

    start("def", "def");
    network.runFor(5000);
    assertThat(cluster.leaders()).isEmpty();

    names("def").forEach(cluster::kill);
    cluster.nodes.addAll(names("abc"));
    start("abcdef", "def");
    finishMove();
  }

  /** Only the leader and b, on its other machine, had the last entries. */
  @ParameterizedTest
  @CsvSource({
    "abc, '', 1",
    "abc, c, 1",
    "abcde, '', 1",
    "abcde, de, 1",
    "abc, abc, 1",
    "abc, abc, 2",
    "abc, abc, 3",
    "abc, abc, 4"
  })
  void aFolderOnAMachineThatTheNodeHadLeftIsUnproven(String nodes, String rebooting, long seed)
      throws IOException {
    found(seed, nodes);
    cluster.kill("b");
    Path left = Files.createDirectory(root.resolve("left"));
    List<String> machine = List.of("b", "marks-b");
    for (String name : machine) {
      Files.move(root.resolve(name), left.resolve(name));
    }
    start("b", nodes);
    finishMove();
    String lagging = nodes.substring(1 + nodes.length() / 2);
    for (String name : rebooting.isEmpty() ? List.<String>of() : names(rebooting)) {
      cluster.cutPower(name);
    }
    finishMove();
    names(lagging).forEach(cluster::kill);
    write(3);
    List.copyOf(cluster.replicas.keySet()).forEach(cluster::kill);
    for (String name : machine) {
      FileUtils.deleteDirectory(root.resolve(name).toFile());
      Files.move(left.resolve(name), root.resolve(name));
    }

    start("b", nodes);
    network.runFor(2000);
    start(lagging, nodes);
    network.runFor(5000);

    assertThat(cluster.leaders()).isEmpty();
    assertThat(status("b").disk()).isEqualTo(Disk.UNPROVEN);
    finishMove();
  }

  /** The group is idle, so the old machine's log is as good as any. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMachineThatWasReplacedUnderTheSameNameNeverLeads(boolean rebooted) throws IOException {
    found(1);
    String leader = leader().name;
    List<String> followers = names("abc".replace(leader, ""));
    String replaced = followers.getFirst();
    cluster.kill(replaced);
    Files.move(cluster.folder(replaced), cluster.folder("old"));
    Files.move(root.resolve("marks-" + replaced), root.resolve("marks-old"));
    cluster.start("old", replaced, placed);
    network.runFor(100);
    // It runs on, frozen.
    RaftGroup old = cluster.replicas.get("old").log;
    network.frozen.add(old);
    cluster.start(replaced, placed);
    finishMove();
    network.frozen.clear();
    if (rebooted) {
      cluster.cutPower("old");
      cluster.start("old", replaced, placed);
    }
    network.runFor(2000);

    List.of(leader, replaced).forEach(cluster::kill);
    network.runFor(5000);
    assertThat(cluster.leaders()).isEmpty();
  }

  @Test
  void aNewcomerVotesOnlyOnceItHasTheLog_andARepeatedOrderWaitsForThat() throws IOException {
    found(1);
    write(20);
    start("d", "abd");
    cluster.runUntil("d may follow", () -> status("d").disk() == Disk.CATCHING_UP);
    network.appendLimit.put("d", 3L);
    Replica leader = leader();
    var orders = List.of(leader.log.changeMembers(placed), leader.log.changeMembers(placed));
    network.runFor(2000);
    assertThat(status("d").last().index()).isEqualTo(3);
    assertThat(leader.log.status().members()).containsExactlyInAnyOrder("a", "b", "c");
    assertThat(orders).noneMatch(CompletableFuture::isDone);

    network.appendLimit.clear();
    cluster.runUntil("it has moved", () -> orders.stream().allMatch(CompletableFuture::isDone));
    assertThat(orders).allMatch(order -> order.join().equals(placed));
  }

  @Test
  void aLeaderWhoseDiskHangsGivesWay() throws IOException {
    found(1);
    String hung = leader().name;
    network.diskMillis.put(hung, Integer.MAX_VALUE - 1);
    var _ = leader().write();
    cluster.runUntil(
        "another leads", () -> cluster.leaders().stream().anyMatch(it -> !it.name.equals(hung)));
    assertThat(status(hung).disk()).isEqualTo(Disk.HUNG);
  }

  /** On a, b and c, with one entry that all of them have. */
  private void found(long seed) throws IOException {
    found(seed, "abc");
  }

  private void found(long seed, String nodes) throws IOException {
    cluster = new SimulatedCluster(root, seed, 10_000);
    cluster.nodes.addAll(names(NODES));
    network = cluster.network;
    start(nodes, nodes);
    write(1);
    finishMove();
  }

  private void beginRandomMove() throws IOException {
    int kept = 1 + network.random.nextInt(3);
    List<String> fresh = shuffled("def").subList(0, kept == 3 ? 2 : 3 - kept);
    var next = new ArrayList<>(shuffled("abc").subList(0, kept));
    next.addAll(fresh);
    placed = next;
    for (String name : fresh) {
      if (network.random.nextInt(4) > 0) {
        cluster.start(name, placed);
      }
    }
  }

  /** Stops at a random point, which may be before the order or after its end. */
  private void workOnTheMove() {
    network.runFor(network.random.nextInt(3000));
    for (int steps = network.random.nextInt(40); steps > 0; steps--) {
      for (Replica leader : cluster.leaders()) {
        var _ = leader.write();
        var _ = leader.log.changeMembers(placed);
      }
      network.runFor(network.random.nextInt(8));
    }
  }

  private void finishMove() throws IOException {
    for (String name : placed) {
      if (!cluster.replicas.containsKey(name)) {
        cluster.start(name, placed);
      }
    }
    cluster.runUntil(
        "the group is whole on " + placed,
        () -> {
          for (Replica leader : cluster.leaders()) {
            var _ = leader.log.changeMembers(placed);
          }
          return cluster.leaders().size() == 1 && placed.stream().allMatch(this::isWhole);
        });
  }

  private boolean isWhole(String name) {
    LogStatus status = status(name);
    return status.disk() == Disk.CURRENT
        && status.members().size() == placed.size()
        && status.members().containsAll(placed)
        && cluster.replicas.get(name).state.equals(cluster.history);
  }

  private void write(int entries) {
    for (int i = 0; i < entries; i++) {
      CompletableFuture<Boolean> committed = leader().write();
      cluster.runUntil("it is decided", committed::isDone);
      assertThat(committed.join()).isTrue();
    }
  }

  private Replica leader() {
    if (cluster.leaders().size() != 1) {
      cluster.runUntil("one leads", () -> cluster.leaders().size() == 1);
    }
    return cluster.leaders().getFirst();
  }

  private void start(String nodes, String placement) throws IOException {
    placed = names(placement);
    for (String name : names(nodes)) {
      cluster.start(name, placed);
    }
  }

  private void stop(String name) throws IOException {
    if (network.random.nextBoolean()) {
      cluster.kill(name);
    } else {
      cluster.cutPower(name);
    }
  }

  private void wipe(String name) throws IOException {
    cluster.kill(name);
    FileUtils.deleteDirectory(cluster.folder(name).toFile());
  }

  private LogStatus status(String name) {
    return cluster.replicas.get(name).log.status();
  }

  private List<String> shuffled(String nodes) {
    var names = new ArrayList<>(names(nodes));
    Collections.shuffle(names, network.random);
    return names;
  }

  private static List<String> names(String nodes) {
    return List.of(nodes.split(""));
  }
}
