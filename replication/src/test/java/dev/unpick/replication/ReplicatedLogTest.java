package dev.unpick.replication;

import static dev.unpick.replication.TestNode.stagedName;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.link.Lane;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplicatedLogTest {
  @TempDir Path root;

  @Test
  void oneReplicaKeepsItsEntriesAcrossARestart() throws IOException {
    try (var group = new TestGroup(root, "a").startAll()) {
      group.write("1", "2");
      assertThat(group.leader().log.snapshot().join()).isTrue();
      group.write("3");
      group.kill("a");
      group.loseMark("a");
      group.start("a");
      group.write("4");
      group.awaitEverywhere("1", "2", "3", "4");
    }
  }

  @Test
  void aLeaderOfANodeWithSeveralIsHeardThoughItsEntriesAreHeldUp() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      TestNode leader = group.leader();
      leader.openAnother(root.resolve("other"));
      for (String follower : group.followers()) {
        group.node(follower).links.serve(Lane.RAFT, (_, _, _) -> {});
      }

      var committed = leader.propose(leader.leadingTerm, "1");

      assertThat(leader.log.confirmLeadership(leader.leadingTerm).join()).isTrue();
      assertThat(committed).isNotDone();
    }
  }

  @Test
  void aSnapshotIsRenewedWithNoNewEntry_andServesARestartAndAPeer() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      String lagging = group.followers().getFirst();
      group.kill(lagging);
      for (String entry : List.of("1", "2", "3")) {
        group.write(entry);
        assertThat(group.leader().log.snapshot().join()).isTrue();
      }
      String leader = group.leader().log.status().node();
      Path snapshots = group.folder(leader).resolve("snapshots");

      for (int times = 0; times < 3; times++) {
        Path old = find(snapshots, "entry-0");
        assertThat(group.leader().log.renewSnapshot().join()).isTrue();
        assertThat(old).doesNotExist();
        assertThat(snapshots.toFile().list()).hasSize(1);
      }

      group.start(lagging);
      group.awaitEverywhere("1", "2", "3");
      group.kill(leader);
      group.start(leader);
      group.awaitEverywhere("1", "2", "3");
    }
  }

  @Test
  void onceItsFilesHaveEndedSnapshotsDropEveryEarlierEntry() throws IOException {
    try (var group = new TestGroup(root, "a").startAll()) {
      group.write("secret");
      group.leader().log.endFiles();
      for (String entry : List.of("1", "2", "3")) {
        group.write(entry);
        group.leader().log.endFiles();
        assertThat(group.leader().log.snapshot().join()).isTrue();
      }
      group.write("4");
      group.kill("a");

      var logs = new StringBuilder();
      for (var file : FileUtils.listFiles(root.toFile(), new String[] {"log1"}, true)) {
        logs.append(FileUtils.readFileToString(file, StandardCharsets.ISO_8859_1));
      }
      assertThat(logs.indexOf("secret")).isNegative();
      assertThat(logs.indexOf("4")).isPositive();
      group.start("a");
      group.awaitEverywhere("secret", "1", "2", "3", "4");
    }
  }

  /** Its listener makes room for each by that, so a restart does not load one for every group. */
  @Test
  void theSizesOfEntriesAreKnownAfterARestart() throws IOException {
    try (var group = new TestGroup(root, "a").startAll()) {
      String entry = "x".repeat(1000);
      group.write(entry);
      group.kill("a");
      TestNode restarted = group.start("a");
      group.awaitEverywhere(entry);

      assertThat(restarted.expected).containsExactly(LogRecord.HEADER_BYTES + 1000);
    }
  }

  @Test
  void fiveReplicasOutliveTwoLeaders() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c", "d", "e").startAll()) {
      group.write("1");
      group.kill(group.leader().name);
      group.write("2");
      group.kill(group.leader().name);
      group.write("3");
      group.awaitEverywhere("1", "2", "3");
    }
  }

  @Test
  void aFollowerDoesNotBorrowItsLeadersConfirmation() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      group.write("1");
      group.awaitEverywhere("1");
      TestNode follower = group.node(group.followers().getFirst());

      assertThat(follower.log.confirmLeadership(group.leader().leadingTerm).join()).isFalse();
    }
  }

  @Test
  void aTermThatHasPassedNeitherProposesNorConfirms() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      TestNode leader = group.leader();
      long first = leader.leadingTerm;
      assertThat(leader.log.confirmLeadership(first).join()).isTrue();

      leader.log.standAgain(first);
      Await.until("it leads again", () -> leader.leadingTerm > first);
      assertThat(leader.log.confirmLeadership(first).join()).isFalse();
      assertThat(leader.propose(first, "stale").join()).isFalse();
      group.write("fresh");
      group.awaitEverywhere("fresh");
    }
  }

  @Test
  void aLeaderWithoutAMajorityConfirmsNothingAndBoundsItsProposals() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      TestNode leader = group.leader();
      long term = leader.leadingTerm;
      group.followers().forEach(group::kill);

      assertThat(leader.log.confirmLeadership(term).join()).isFalse();
      List<CompletableFuture<Boolean>> outcomes =
          IntStream.rangeClosed(0, ReplicatedLog.MAX_PROPOSALS)
              .mapToObj(i -> leader.propose(term, "entry " + i))
              .toList();
      assertThat(outcomes.getLast()).isCompletedWithValue(false);
      assertThat(outcomes.stream().map(CompletableFuture::join)).containsOnly(false);
    }
  }

  @Test
  void anOldLeadersUncommittedEntriesAreReplaced() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      group.write("kept");
      TestNode old = group.leader();
      List<String> others = group.followers();
      others.forEach(group::kill);
      var _ = old.propose(old.leadingTerm, "lost");
      group.kill(old.name);
      for (String name : others) {
        group.start(name);
      }
      group.write("new");
      group.start(old.name);
      group.awaitEverywhere("kept", "new");

      group.kill(old.name);
      assertThat(group.start(old.name).disk()).isEqualTo(LogStatus.Disk.CURRENT);
    }
  }

  @Test
  void leadershipGoesToTheNamedReplica() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      group.write("1");
      TestNode successor = group.node(group.followers().getLast());
      assertThat(group.leader().log.transferLeadership(successor.name)).isTrue();
      Await.until("it leads", () -> successor.leadingTerm > 0);
      assertThat(successor.entries).containsExactly("1");
    }
  }

  /** The argument ends the name of a staged file that is damaged. */
  @ParameterizedTest
  @ValueSource(strings = {"", ".whole"})
  void aLaggingFollowerFetchesOnlyTheFilesThatItLacks(String suffix) throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      String large = "x".repeat(3 << 20);
      group.write(large);
      group.awaitEverywhere(large);
      String lagging = group.followers().getFirst();
      assertThat(group.node(lagging).log.snapshot().join()).isTrue();
      group.kill(lagging);
      Path witness =
          Files.createLink(root.resolve("witness"), find(group.folder(lagging), "entry-0"));
      // What a fetch that was killed halfway leaves behind.
      Path interrupted = Files.createDirectories(group.folder(lagging).resolve("snapshots/temp"));
      Files.writeString(interrupted.resolve("entry-1"), "half");
      Files.writeString(interrupted.resolve("entry-3"), "stray");
      Path staging = Files.createDirectories(group.folder(lagging).resolve("fetching"));
      Path begun =
          Files.writeString(
              staging.resolve(stagedName("entry-1", large + "y")), large.substring(12_345));
      Path resumed = Files.createLink(root.resolve("resumed"), begun);
      // After a power cut, a part can hold anything.
      Files.writeString(staging.resolve(stagedName("entry-2", "last") + suffix), "??");

      for (String entry : List.of(large + "y", "last")) {
        group.write(entry);
        assertThat(group.leader().log.snapshot().join()).isTrue();
      }
      TestNode follower = group.start(lagging);
      group.awaitEverywhere(large, large + "y", "last");

      Await.until("it is installed", () -> follower.fetchedSnapshot != null);
      Path fetched = Objects.requireNonNull(follower.fetchedSnapshot);
      assertThat(Files.isSameFile(fetched.resolve("entry-0"), witness)).isTrue();
      assertThat(Files.isSameFile(fetched.resolve("entry-1"), resumed)).isTrue();
      assertThat(staging).isEmptyDirectory();
    }
  }

  @Test
  void initialStateReachesAReplicaThatLosesItsDisk() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c")) {
      for (String name : List.of("a", "b", "c")) {
        group.start(name, List.of("a", "b", "c"), List.of("loaded"));
      }
      group.awaitCurrent();
      group.write("live");
      List<String> followers = group.followers();
      group.kill(followers.getFirst());
      group.wipe(followers.getFirst());
      group.start(followers.getFirst());
      group.awaitEverywhere("loaded", "live");
    }
  }

  @Test
  void aDeadReplicaIsReplaced() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      group.write("1");
      String survivor = group.followers().getFirst();
      group.kill(group.followers().getLast());
      TestNode leader = group.leader();
      List<String> members = List.of(leader.name, survivor, "d");
      group.start("d", members, List.of());
      Await.until(
          "the newcomer may follow", () -> group.node("d").disk() != LogStatus.Disk.UNPROVEN);

      assertThat(leader.log.changeMembers(members).join()).hasSameElementsAs(members);
      group.awaitCurrent();
      group.kill(leader.name);
      group.write("2");
      group.awaitEverywhere("1", "2");
    }
  }

  @Test
  void aLeaderRemovesItself() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      TestNode leaving = group.leader();
      List<String> rest = group.followers();
      assertThat(leaving.log.changeMembers(rest).join()).isEqualTo(rest);
      group.kill(leaving.name);
      group.write("1");
      assertThat(group.leader().log.status().members()).isEqualTo(rest);
    }
  }

  @Test
  void aLeaderThatIsLeavingDoesNotCountItselfTowardsAMajority() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      group.write("1");
      TestNode leaving = group.leader();
      long term = leaving.leadingTerm;
      List<String> rest = group.followers();
      group.kill(rest.getLast());

      var change = leaving.log.changeMembers(rest);
      Await.until(
          "it has begun", () -> change.isDone() || leaving.log.status().members().equals(rest));

      assertThat(leaving.log.confirmLeadership(term).join()).isFalse();
    }
  }

  private static Path find(Path folder, String name) throws IOException {
    try (Stream<Path> files =
        Files.find(folder, 3, (Path path, BasicFileAttributes _) -> path.endsWith(name))) {
      return files.findFirst().orElseThrow();
    }
  }

  @Test
  void aFollowerWhoseSnapshotIsNewerThanItsLeadersCatchesUp() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      group.write("1");
      group.awaitEverywhere("1");
      String ahead = group.followers().getFirst();
      String refilled = group.followers().getLast();
      group.kill(refilled);
      for (String entry : List.of("2", "3", "4", "5", "6")) {
        group.write(entry);
        TestNode saver = entry.compareTo("3") <= 0 ? group.leader() : group.node(ahead);
        Await.until(
            "it has a new snapshot",
            () ->
                saver.log.status().appliedIndex() == group.leader().log.status().last().index()
                    && saver.log.snapshot().join());
      }
      // As if it had been refilled by that replica, while that one led.
      group.wipe(refilled);
      group.loseMark(refilled);
      FileUtils.copyDirectory(
          group.folder(ahead).resolve("snapshots").toFile(),
          group.folder(refilled).resolve("snapshots").toFile());
      group.start(refilled);

      group.write("7");

      group.awaitEverywhere("1", "2", "3", "4", "5", "6", "7");
      group.awaitCurrent();
    }
  }
}
