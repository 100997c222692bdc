package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.Doubts;
import dev.unpick.replication.LogStatus;
import dev.unpick.replication.Position;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The real consensus, disk rule and snapshots under seeded faults. More seeds:
 *
 * <pre>mvn -pl replication test -Dtest=SimulationTest -Dfirst=1 -Dseeds=1000</pre>
 */
class SimulationTest {
  private static final List<String> NODES = List.of("a", "b", "c", "d", "e", "f");
  private static final int FAULTS = 60;

  @TempDir Path root;
  private SimulatedCluster cluster;
  private SimulatedNetwork network;
  private Random random;

  /** As in a cluster file. */
  private List<String> placed;

  private boolean moving;
  private String backedUp;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 12))
        .map(seed -> seed + Long.getLong("first", 1));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noEntryIsLostOrChangedAndTheGroupRecovers(long seed) throws IOException {
    simulate(seed, false);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void theSameHoldsWithASharedLog(long seed) throws IOException {
    simulate(seed, true);
  }

  private void simulate(long seed, boolean sharesSyncs) throws IOException {
    try (var _ = begin(seed, seed % 3 == 0 ? 5 : 3)) {
      network.sharesSyncs = sharesSyncs;
      for (int fault = 0; fault < FAULTS; fault++) {
        strike();
        for (int steps = random.nextInt(random.nextBoolean() ? 8 : 80); steps > 0; steps--) {
          cluster.leaders().forEach(this::work);
          network.runFor(random.nextInt(30));
        }
        assertThat(cluster.violations).as("seed %s", seed).isEmpty();
      }
      heal();
      cluster.runUntil("seed " + seed + " has recovered", this::isWhole);
      assertThat(cluster.violations).as("seed %s", seed).isEmpty();
    }
  }

  /**
   * MicroRaft by itself commits this entry, which a majority of three of the four can then lack.
   */
  @Test
  void halfOfFourVotersCommitNothing() throws IOException {
    try (var _ = begin(1, 3)) {
      cluster.runUntil("there is a leader", () -> cluster.leaders().size() == 1);
      Replica leader = cluster.leaders().getFirst();
      List<String> four = NODES.subList(0, 4);
      cluster.start("d", four);
      var grown = leader.log.changeMembers(four);
      cluster.runUntil("it has grown", grown::isDone);
      assertThat(grown.join()).isEqualTo(four);
      four.stream().filter(name -> !name.equals(leader.name)).limit(2).forEach(cluster::kill);

      CompletableFuture<Boolean> committed = leader.write();
      cluster.runUntil("it is decided", committed::isDone);

      assertThat(committed.join()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderIsReplacedWithinASecond(boolean itsSocketsClose) throws IOException {
    try (var _ = begin(1, 3)) {
      cluster.runUntil("it is whole", this::isWhole);
      String old = cluster.leaders().getFirst().name;
      long start = network.now();
      if (itsSocketsClose) {
        cluster.kill(old);
      } else {
        cluster.cutPower(old);
      }
      cluster.runUntil("another leads", () -> !cluster.leaders().isEmpty());

      assertThat(network.now() - start).isLessThan(itsSocketsClose ? 150 : 1000);
    }
  }

  @Test
  void aVoteThatWasGrantedOutlivesACrash() throws IOException {
    try (var _ = begin(1, 3)) {
      placed.forEach(cluster::kill);
      startAndHaveMarkConfirmed("a");
      network.diskMillis.put("a", 300);
      assertThat(askForVote("a", "b", new Position(9, 9)))
          .isEqualTo(new Message.Vote(10, true, Doubts.NONE));
      cluster.kill("a");
      startAndHaveMarkConfirmed("a");

      assertThat(askForVote("a", "c", new Position(9, 9)))
          .isEqualTo(new Message.Vote(10, false, Doubts.NONE));
    }
  }

  @Test
  void theBestLogWinsAlthoughItsTermIsFarBehind() throws IOException {
    try (var _ = begin(1, 3)) {
      cluster.kill("b");
      cluster.runUntil("there is a leader", () -> cluster.leaders().size() == 1);
      cluster.runUntil("it has written", cluster.leaders().getFirst().write()::isDone);
      List.of("a", "c").forEach(cluster::kill);
      startAndHaveMarkConfirmed("b");
      assertThat(askForVote("b", "c", new Position(0, -1)))
          .isEqualTo(new Message.Vote(10, false, Doubts.NONE));
      cluster.start("a", placed);

      cluster.runUntil("one leads", () -> !cluster.leaders().isEmpty());

      assertThat(cluster.leaders().getFirst().state).containsExactly("entry 1");
    }
  }

  /** Each list has a majority of its own, so both could elect a leader in the same term. */
  @Test
  void blankReplicasThatDisagreeOnTheMembersElectNobody() throws IOException {
    try (var blank = new SimulatedCluster(root, 1, 100)) {
      blank.start("a", List.of("a", "b", "c"));
      blank.start("d", List.of("a", "d", "e"));
      blank.start("e", List.of("a", "d", "e"));
      blank.network.runFor(5000);

      assertThat(blank.leaders()).isEmpty();
      assertThat(blank.replicas.get("d").log.status().waitingFor()).containsExactly("a");
    }
  }

  /** Leaves it running alone, before any election. */
  private void startAndHaveMarkConfirmed(String name) throws IOException {
    cluster.start("c", placed);
    cluster.start(name, placed);
    network.runFor(2L * network.delayMillis);
    cluster.kill("c");
  }

  /** In term 10. Returns at the moment of the answer. */
  private Message askForVote(String voter, String candidate, Position last) {
    var answer = new CompletableFuture<Message>();
    network
        .groups
        .get(voter)
        .handle(candidate, new Message.AskVote(10, false, last, Long.MAX_VALUE), answer::complete);
    while (!answer.isDone()) {
      network.runFor(1);
    }
    return answer.join();
  }

  private SimulatedCluster begin(long seed, int size) throws IOException {
    cluster = new SimulatedCluster(root, seed, seed % 2 == 0 ? 100 : 10_000);
    cluster.nodes.addAll(NODES);
    network = cluster.network;
    random = network.random;
    placed = NODES.subList(0, size);
    for (String name : placed) {
      cluster.start(name, placed);
    }
    cluster.runUntil("every disk is current", this::areDisksCurrent);
    return cluster;
  }

  private void work(Replica leader) {
    var _ = leader.write();
    if (random.nextInt(4) == 0) {
      leader.confirm();
    }
    if (moving && random.nextInt(4) == 0) {
      move(leader);
    }
  }

  private void move(Replica leader) {
    List<String> wanted = placed;
    var _ = leader.log.changeMembers(wanted).thenRun(() -> moving &= !wanted.equals(placed));
  }

  private void strike() throws IOException {
    List<String> running = List.copyOf(cluster.replicas.keySet());
    List<Replica> leaders = cluster.leaders();
    if (running.isEmpty()) {
      heal();
      return;
    }
    String name = leaders.isEmpty() || random.nextBoolean() ? pick(running) : pick(leaders).name;
    Replica replica = cluster.replicas.get(name);
    switch (random.nextInt(24)) {
      case 0, 1 -> cluster.kill(name);
      case 2 -> cluster.cutPower(name);
      case 3 -> {
        for (String each : running) {
          cluster.cutPower(each);
        }
      }
      case 4 ->
          NODES.forEach(
              peer -> network.cut.addAll(List.of(List.of(name, peer), List.of(peer, name))));
      case 5 -> network.cut.add(List.of(name, pick(running)));
      case 6 -> {
        network.lossPercent = random.nextInt(10);
        network.delayMillis = random.nextInt(80);
      }
      case 7 -> network.diskMillis.put(name, random.nextInt(300));
      case 8, 9 ->
          running.forEach(
              each -> {
                var _ = cluster.replicas.get(each).log.snapshot();
              });
      case 10 -> replica.log.transferLeadership(pick(running));
      case 11 -> replica.log.standAgain(replica.term);
      case 12, 13 -> harmDisk(name);
      case 14 -> beginMove();
      case 15 -> startStopped();
      case 16 -> NODES.forEach(each -> network.diskMillis.put(each, random.nextInt(100)));
      case 17, 18 -> crashAtAcknowledgement(replica);
      default -> heal();
    }
  }

  /**
   * One at a time: the rule does not cover the loss of a second disk before the first is refilled.
   */
  private void harmDisk(String name) throws IOException {
    if (moving || !areDisksCurrent() || !placed.contains(name)) {
      return;
    }
    Path copy = root.resolve("copy");
    if (backedUp == null && random.nextBoolean()) {
      backedUp = name;
      FileUtils.copyDirectory(cluster.folder(name).toFile(), copy.toFile());
      return;
    }
    String harmed = backedUp != null && placed.contains(backedUp) ? backedUp : name;
    cluster.cutPower(harmed);
    FileUtils.deleteDirectory(cluster.folder(harmed).toFile());
    if (harmed.equals(backedUp)) {
      Files.move(copy, cluster.folder(harmed));
    }
    FileUtils.deleteDirectory(copy.toFile());
    backedUp = null;
    cluster.start(harmed, placed);
  }

  /** The others lose what they have not synced, and must go on without the leader. */
  private void crashAtAcknowledgement(Replica leader) throws IOException {
    CompletableFuture<Boolean> committed = leader.write();
    for (int millis = 0; millis < 1000 && !committed.isDone(); millis++) {
      network.runFor(1);
    }
    boolean leaderStaysDown = random.nextBoolean();
    List<String> running = List.copyOf(cluster.replicas.keySet());
    String absent = leaderStaysDown ? leader.name : pick(running);
    running.forEach(cluster::kill);
    for (String name : running) {
      if (!name.equals(absent)) {
        cluster.start(name, placed);
      }
    }
  }

  private void beginMove() throws IOException {
    if (moving || !areDisksCurrent()) {
      return;
    }
    List<String> others = new ArrayList<>(NODES);
    others.removeAll(placed);
    Collections.shuffle(others, random);
    List<String> next = new ArrayList<>(placed);
    Collections.shuffle(next, random);
    if (random.nextBoolean()) {
      next.set(0, others.getFirst());
    } else if (next.size() == 3) {
      next.addAll(others.subList(0, 2));
    } else {
      next = next.subList(0, 3);
    }
    placed = List.copyOf(next);
    moving = true;
    startStopped();
  }

  private void heal() throws IOException {
    network.cut.clear();
    network.diskMillis.clear();
    network.lossPercent = 0;
    network.delayMillis = 2;
    startStopped();
  }

  /** A replica that has moved away goes on running, which is the harder case. */
  private void startStopped() throws IOException {
    for (String name : NODES) {
      if (!cluster.replicas.containsKey(name)
          && (placed.contains(name) || Files.exists(cluster.folder(name)))) {
        cluster.start(name, placed);
      }
    }
  }

  private boolean areDisksCurrent() {
    return placed.stream()
        .map(cluster.replicas::get)
        .allMatch(
            replica -> replica != null && replica.log.status().disk() == LogStatus.Disk.CURRENT);
  }

  private boolean isWhole() {
    List<Replica> leaders = cluster.leaders();
    if (moving) {
      leaders.forEach(this::move);
    }
    return !moving
        && leaders.size() == 1
        && leaders.getFirst().log.status().leads()
        && areDisksCurrent()
        && placed.stream()
            .allMatch(name -> cluster.replicas.get(name).state.equals(cluster.history));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
