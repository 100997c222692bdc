package dev.unpick.replication.raft;

import static dev.unpick.testsupport.KnownBug.stillBreaks;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.LogStatus;
import dev.unpick.replication.Position;
import dev.unpick.replication.disk.ReplicaDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The known issues of groups whose replicas cannot see that they have been left behind. */
class UnseenRollbacksTest extends SimulatedGroup {
  @Test
  void aGroupFromSnapshotsOfWholeDisksKnowsThatItHasLostWrites() throws IOException {
    found(1);
    Path snapshots = backUp("abc");
    finishMove();
    write(3);
    for (String name : names("abc")) {
      cluster.cutPower(name);
    }
    putBackUnseen(snapshots, "abc");
    cluster.goBackTo(1);

    finishMove();

    stillBreaks(() -> assertThat(leader().log.doubts().forgotten()).isPositive());
  }

  @ParameterizedTest
  @CsvSource({"'', false", "a, false", "ab, true", "bc, true", "abc, true"})
  void eachLeaderKnowsWhetherMostVotersHaveRebooted(String rebooted, boolean most)
      throws IOException {
    found(1);
    write(3);
    for (String name : names("abc")) {
      if (rebooted.contains(name)) {
        cluster.cutPower(name);
      } else {
        cluster.kill(name);
      }
    }
    finishMove();
    assertThat(leader().log.doubts().rebooted() > 0).isEqualTo(most);
    assertThat(leader().log.doubts().blackout() > 0).isEqualTo(rebooted.length() == 3);

    names("abc").forEach(cluster::kill);
    finishMove();
    assertThat(leader().log.doubts().rebooted() > 0).isEqualTo(most);
  }

  @Test
  void aMachineFromAnImageOfItsMemoryElectsNoOldLog() throws IOException {
    found(1);
    cluster.kill("c");
    Path image = Files.createDirectory(root.resolve("image"));
    for (String folder : List.of("b", "shared-b", "marks-b")) {
      FileUtils.copyDirectoryToDirectory(
          Files.createDirectories(root.resolve(folder)).toFile(), image.toFile());
    }
    write(3);
    names("ab").forEach(cluster::kill);
    putBackUnseen(image, "b");
    moveAll(List.of("marks-b"), image, root);
    cluster.forked = true;

    start("bc", "abc");
    network.runFor(5000);

    stillBreaks(() -> assertThat(cluster.leaders()).isEmpty());
  }

  @Test
  void afterEveryMachineRebootsAMajorityServes() throws IOException {
    found(1);
    for (String name : names("abc")) {
      cluster.cutPower(name);
    }

    start("ab", "abc");
    network.runFor(10_000);

    stillBreaks(() -> assertThat(cluster.leaders()).hasSize(1));
  }

  @Test
  void aMajorityThatWasDeclaredGoneServesNothing() throws IOException {
    resumeFromCAndStartTheOthersWithoutIt();

    stillBreaks(() -> assertThat(cluster.leaders()).isEmpty());
  }

  @Test
  void aSideThatHasServedSinceItWasLeftOutContestsTheFork() throws IOException {
    resumeFromCAndStartTheOthersWithoutIt();
    write(1);

    start("c", "abc");
    network.runFor(10_000);

    assertThat(cluster.fork().needsChoiceFor("a")).isTrue();
    assertThat(cluster.fork().isContested()).isTrue();
  }

  @Test
  void aFolderFromBeforeReignsDoesNotPassForOneOfALaterFounding() throws IOException {
    found(1);
    write(3);
    finishMove();
    Path earlier = backUp("abc");
    restore(root.resolve("nothing"), "abc");
    cluster.goBackTo(0);
    finishMove();
    write(6);
    finishMove();
    cluster.cutPower("c");
    putBackUnseen(earlier, "c");
    predateReigns("c");

    cluster.forked = true;
    start("c", "abc");
    network.runFor(5000);

    assertThat(cluster.fork().needsChoiceFor("c")).isTrue();
    assertThat(status("c").disk()).isEqualTo(LogStatus.Disk.SUPERSEDED);
  }

  @Test
  void norForAnotherFromBeforeReigns_whichServesOn() throws IOException {
    found(1);
    write(3);
    finishMove();
    Path earlier = backUp("abc");
    restore(root.resolve("nothing"), "abc");
    cluster.goBackTo(0);
    finishMove();
    write(6);
    finishMove();
    names("abc").forEach(cluster::kill);
    putBackUnseen(earlier, "c");
    predateReigns("abc");
    cluster.forked = true;
    start("ab", "abc");
    network.runFor(5000);

    start("c", "abc");
    network.runFor(5000);

    assertThat(status("c").disk()).isEqualTo(LogStatus.Disk.SUPERSEDED);
    assertThat(cluster.fork().needsChoiceFor("c")).isTrue();
    assertThat(cluster.fork().isContested()).isFalse();
    write(1);
  }

  /** K103. Their logs have nothing after their snapshots. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIfBothAreIdleAndEndAtTheSamePosition(boolean isOther) throws IOException {
    found(1);
    write(3);
    snapshotAll();
    Position end = status("c").last();
    Path earlier = backUp("abc");
    restore(root.resolve("nothing"), "abc");
    cluster.goBackTo(0);
    start("abc", "abc");
    write(4);
    snapshotAll();
    assertThat(status("a").last()).isEqualTo(end);
    names("abc").forEach(cluster::kill);
    if (isOther) {
      putBackUnseen(earlier, "c");
    }
    predateReigns("abc");
    for (String name : names("abc")) {
      FileUtils.deleteDirectory(cluster.folder(name).resolve("log").toFile());
      ReplicaDisk.forgoSharedEntries(cluster.folder(name));
    }
    cluster.forked = true;

    start("abc", "abc");
    network.runFor(5000);

    assertThat(cluster.fork().divides("a", "c")).isEqualTo(isOther);
  }

  private void snapshotAll() {
    network.runFor(1000);
    cluster.tell(names("abc"), RaftGroup::snapshot);
  }

  @Test
  void oneFromBeforeReignsThatOnlyLagsCatchesUp() throws IOException {
    found(1);
    write(3);
    finishMove();
    cluster.kill("c");
    network.runFor(5000);
    write(2);
    names("ab").forEach(cluster::kill);
    predateReigns("abc");
    start("ab", "abc");
    network.runFor(5000);
    write(2);

    start("c", "abc");
    network.runFor(5000);

    assertThat(status("c").disk()).isEqualTo(LogStatus.Disk.CURRENT);
    assertThat(status("c").last()).isEqualTo(status("a").last());
  }

  private void predateReigns(String nodes) throws IOException {
    for (String name : names(nodes)) {
      for (String later : List.of("reigns", "serials")) {
        Files.deleteIfExists(cluster.folder(name).resolve(later));
      }
    }
  }

  private void resumeFromCAndStartTheOthersWithoutIt() throws IOException {
    found(1);
    cluster.forked = true;
    names("ab").forEach(cluster::kill);
    network.runFor(5000);
    cluster.resume(1);
    write(1);
    cluster.kill("c");
    start("ab", "abc");
    network.runFor(5000);
  }

  /** Unlike a copy of its files, a snapshot of a disk leaves no sign in the folder. */
  private void putBackUnseen(Path copies, String nodes) throws IOException {
    restore(copies, nodes);
    for (String name : names(nodes)) {
      Files.delete(cluster.folder(name).resolve("original"));
    }
  }
}
