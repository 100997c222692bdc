package dev.unpick.replication;

import static dev.unpick.replication.LogStatus.Disk.CURRENT;
import static dev.unpick.replication.LogStatus.Disk.UNPROVEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.unpick.testsupport.KnownBug;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DiskRuleTest {
  @TempDir Path root;

  enum Harm {
    WIPED,
    ROLLED_BACK,
    ROLLED_BACK_AND_REBOOTED,
    LAST_ENTRY_DAMAGED,
    LOG_ZEROED,
    LOG_DELETED
  }

  /** Only the leader and the harmed replica had the entry, so the other two must not elect. */
  @ParameterizedTest
  @EnumSource(
      names = {"LOG_ZEROED", "LOG_DELETED"},
      mode = EnumSource.Mode.EXCLUDE)
  void anAcknowledgedEntrySurvives(Harm harm) throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      group.write("early");
      group.awaitEverywhere("early");
      String leader = group.leader().name;
      String harmed = group.followers().getFirst();
      String lagging = group.followers().getLast();
      group.backUp(harmed);
      group.kill(lagging);
      group.write("acknowledged");
      group.kill(harmed);
      group.kill(leader);
      inflict(harm, group, harmed);

      if (harm == Harm.LAST_ENTRY_DAMAGED) {
        assertThatThrownBy(() -> group.start(harmed)).isInstanceOf(CorruptionException.class);
        group.wipe(harmed);
      }
      TestNode suspect = group.start(harmed);
      TestNode stale = group.start(lagging);
      Await.until(
          "it has heard all but one",
          () -> suspect.log.status().waitingFor().equals(List.of(leader)));
      giveThemTimeToElect();
      assertThat(List.of(suspect.log.status(), stale.log.status())).noneMatch(LogStatus::leads);
      assertThat(suspect.disk()).isEqualTo(UNPROVEN);

      group.start(leader);
      group.write("late");
      group.awaitEverywhere("early", "acknowledged", "late");
      group.awaitCurrent();
    }
  }

  @Test
  void anOrdinaryRestartBesideADeadReplicaDoesNotHalt() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      group.kill("c");
      group.write("1");
      for (String name : List.of("a", "b")) {
        group.kill(name);
      }
      assertThat(group.start("a").disk()).isEqualTo(CURRENT);
      assertThat(group.start("b").disk()).isEqualTo(CURRENT);
      group.write("2");
      group.awaitEverywhere("1", "2");
    }
  }

  @Test
  void aWipedReplicaOfFiveRejoinsBesideADeadOne() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c", "d", "e").startAll()) {
      group.write("1");
      List<String> followers = group.followers();
      group.kill(followers.get(0));
      group.kill(followers.get(1));
      group.wipe(followers.get(1));
      group.start(followers.get(1));
      group.awaitCurrent();
      group.awaitEverywhere("1");
    }
  }

  @Test
  void afterEveryMachineRestartsTheOnlyGoodLogWins() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      group.write("1");
      group.awaitEverywhere("1");
      rebootAll(group);
      group.wipe("a");
      group.wipe("b");
      for (String name : List.of("a", "b", "c")) {
        group.start(name);
      }
      group.resume();
      group.awaitCurrent();
      group.write("2");
      group.awaitEverywhere("1", "2");
    }
  }

  @Test
  void anOperatorResumesWithoutAReplicaThatIsGone() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      group.write("1");
      group.awaitEverywhere("1");
      rebootAll(group);
      group.wipe("a");
      List<TestNode> rest = List.of(group.start("a"), group.start("b"));
      Await.until(
          "they wait",
          () -> rest.stream().allMatch(it -> it.log.status().waitingFor().equals(List.of("c"))));

      group.resume();
      group.write("2");
      group.awaitEverywhere("1", "2");
    }
  }

  @Test
  void anOperatorResumesFromOneSurvivorAndRegrowsTheGroup() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      group.write("1");
      group.awaitEverywhere("1");
      rebootAll(group);
      group.start("a");
      group.resume();
      group.write("2");

      List<String> members = List.of("a", "d", "e");
      List<TestNode> joining =
          List.of(group.start("d", members, List.of()), group.start("e", members, List.of()));
      Await.until("they may follow", () -> joining.stream().noneMatch(it -> it.disk() == UNPROVEN));
      assertThat(group.leader().log.changeMembers(members).join()).isEqualTo(members);
      group.awaitEverywhere("1", "2");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLogThatIsDamagedInTheMiddleIsReportedAndLeftAsItIs(boolean rebooted) throws IOException {
    try (var group = new TestGroup(root, "a").startAll()) {
      group.write("acknowledged", "later");
      group.kill("a");
      inflict(Harm.LAST_ENTRY_DAMAGED, group, "a");
      if (rebooted) {
        group.loseMark("a");
      }
      Path segment = segment(group, "a");
      byte[] damaged = Files.readAllBytes(segment);

      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> group.start("a")).isInstanceOf(CorruptionException.class);
      }
      assertThat(segment).hasBinaryContent(damaged);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LAST_ENTRY_DAMAGED", "LOG_ZEROED", "LOG_DELETED"})
  void damageInTheVeryLastEntryIsReportedAfterAReboot(Harm harm) throws IOException {
    try (var group = new TestGroup(root, "a").startAll()) {
      group.write("acknowledged");
      group.kill("a");
      inflict(harm, group, "a");
      group.loseMark("a");

      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> group.start("a")).isInstanceOf(CorruptionException.class);
      }
    }
  }

  /** The disk loses the sector, and the power goes before {@code written} has reached it. */
  @Test
  void soIsASyncedSectorThatIsLostJustBeforeAPowerCut() throws IOException {
    try (var group = new TestGroup(root, "a").startAll()) {
      group.write("early");
      Path written = group.folder("a").resolve("written");
      byte[] noteBefore = Files.readAllBytes(written);
      byte[] sectorsBefore = Files.readAllBytes(segment(group, "a"));
      group.write("acknowledged");
      group.kill("a");
      Files.write(written, noteBefore);
      Files.write(segment(group, "a"), sectorsBefore);
      group.loseMark("a");

      Throwable reported = catchThrowable(() -> group.start("a"));

      KnownBug.stillBreaks(() -> assertThat(reported).isInstanceOf(CorruptionException.class));
    }
  }

  @Test
  void anOperatorCanGiveUpTheDamagedEndOfTheOnlyLog() throws IOException {
    try (var group = new TestGroup(root, "a").startAll()) {
      group.write("early", "acknowledged");
      group.kill("a");
      inflict(Harm.LAST_ENTRY_DAMAGED, group, "a");
      String refusal = catchThrowable(() -> group.start("a")).getMessage();

      try (var file = new RandomAccessFile(segment(group, "a").toFile(), "rw")) {
        file.setLength(Long.parseLong(refusal.replaceFirst(".*at byte (\\d+) .*", "$1")));
      }
      Files.delete(group.folder("a").resolve("written"));
      group.start("a");
      group.write("late");
      group.awaitEverywhere("early", "late");
    }
  }

  @Test
  void aFolderThatTheReplicaHasLeftForAnotherIsNoLongerTrusted() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      group.kill("a");
      group.kill("c");
      group.backUp("b");
      group.kill("b");
      group.folders.put("b", root.resolve("b.old"));
      group.start("b");
      group.kill("b");
      group.folders.clear();

      assertThat(group.start("b").disk()).isEqualTo(UNPROVEN);
    }
  }

  @Test
  void theMarkOfAnEarlierReleaseProvesNothing() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      List.of("a", "b", "c").forEach(group::kill);
      try (Stream<Path> marks = Files.list(root.resolve("marks-a"))) {
        for (Path mark : marks.filter(file -> !file.toString().endsWith(".in")).toList()) {
          Files.write(
              mark,
              ByteBuffer.allocate(40).put(Files.readAllBytes(mark), 0, 40).putLong(0, 1).array());
        }
      }

      assertThat(group.start("a").disk()).isEqualTo(UNPROVEN);
    }
  }

  @Test
  void aDamagedVoteIsReportedAsCorruption() throws IOException {
    try (var group = new TestGroup(root, "a").startAll()) {
      group.write("1");
      group.kill("a");
      Files.write(group.folder("a").resolve("vote"), new byte[512]);
      assertThatThrownBy(() -> group.start("a")).isInstanceOf(CorruptionException.class);
    }
  }

  private static void rebootAll(TestGroup group) throws IOException {
    for (String name : List.of("a", "b", "c")) {
      group.kill(name);
      group.loseMark(name);
    }
  }

  private static Path segment(TestGroup group, String name) {
    return group.folder(name).resolve("log/00000000000000000001.log1");
  }

  private static void inflict(Harm harm, TestGroup group, String name) throws IOException {
    switch (harm) {
      case WIPED -> group.wipe(name);
      case ROLLED_BACK -> group.rollBack(name);
      case ROLLED_BACK_AND_REBOOTED -> {
        group.rollBack(name);
        group.loseMark(name);
      }
      case LOG_ZEROED -> Files.write(segment(group, name), new byte[4096]);
      case LOG_DELETED -> Files.delete(segment(group, name));
      case LAST_ENTRY_DAMAGED -> {
        Path segment = segment(group, name);
        String bytes = Files.readString(segment, StandardCharsets.ISO_8859_1);
        Files.writeString(
            segment, bytes.replace("acknowledged", "acknowledgeD"), StandardCharsets.ISO_8859_1);
      }
    }
  }

  /** Nothing signals an election that does not happen. Without the gate, one takes about 100 ms. */
  private static void giveThemTimeToElect() {
    new CompletableFuture<Boolean>().completeOnTimeout(true, 600, TimeUnit.MILLISECONDS).join();
  }
}
