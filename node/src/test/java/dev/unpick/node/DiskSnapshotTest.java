package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.backup.Backup;
import dev.unpick.backup.Incarnation;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.replication.disk.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** To a node, a snapshot of its whole disk is a reboot. Only the backup can tell them apart. */
@Timeout(180)
class DiskSnapshotTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "true, 12"})
  void writesThatOnlyTheBackupHasAreALoss(boolean rolledBack, int secondsLate) throws Exception {
    Path place = Files.createDirectory(folder.resolve("backup"));
    try (var shop = new ShopCluster(folder, 1, "backup: {url: backup}").start();
        Backup backup = Backup.open(place.toString())) {
      Path data = shop.cluster.nodeOrThrow("n1").data();
      Path snapshot = folder.resolve("snapshot");
      NewDisksTest.sell(shop);
      shop.stop("n1");
      assertThat(
              new ProcessBuilder("cp", "-a", data.toString(), snapshot.toString())
                  .start()
                  .waitFor())
          .isZero();
      shop.start("n1");
      NewDisksTest.sell(shop);
      long sold = (System.currentTimeMillis() + 1) * 1000;
      Incarnation first = backup.incarnation(Incarnation.FIRST);
      StoredCluster.await(
          "the upload", () -> first.latest().filter(it -> it.micros() > sold).isPresent());
      shop.stop("n1");
      if (rolledBack) {
        Files.move(data, folder.resolve("lost"));
        Files.move(snapshot, data);
      }
      reboot(shop);
      // Its share is mounted late.
      Path unmounted = Files.move(place, folder.resolve("unmounted"));
      shop.start("n1");
      Thread.sleep(Duration.ofSeconds(secondsLate));
      Files.move(unmounted, place, StandardCopyOption.REPLACE_EXISTING);

      assertThat(NewDisksTest.sell(shop)).isEqualTo(rolledBack ? 2 : 3);
      String questions = shop.awaitAnswer(0, "/v1/questions", rolledBack ? "history-lost" : "\\[");
      assertThat(questions.contains("history-lost")).isEqualTo(rolledBack);
    }
  }

  @Test
  void onlyARebootWaitsForTheBackup_untilAnOperatorVouchesForTheDisks() throws Exception {
    Path place = Files.createDirectory(folder.resolve("backup"));
    try (var shop = new ShopCluster(folder, 3, "backup: {url: backup}").start()) {
      List<String> nodes = List.of("n1", "n2", "n3");
      NewDisksTest.sell(shop);
      nodes.forEach(shop::stop);
      Files.move(place, folder.resolve("gone"));
      Files.createFile(place);
      for (String node : nodes) {
        shop.start(node);
      }
      assertThat(NewDisksTest.sell(shop)).isEqualTo(2);

      nodes.forEach(shop::stop);
      reboot(shop);
      // A second start has marks again, and must not pass for the backup's answer.
      for (int start = 0; start < 2; start++) {
        for (String node : nodes) {
          shop.start(node);
        }
        shop.awaitAnswer(0, "/v1/admin/groups/1", "waits for the backup");
        shop.awaitAnswer(0, "/v1/admin/groups/0", "waits for the backup");
        nodes.stream().limit(start == 0 ? 3 : 0).forEach(shop::stop);
      }

      assertThat(NewDisksTest.order(shop, "skip-backup", "").statusCode()).isEqualTo(200);
      assertThat(NewDisksTest.sell(shop)).isEqualTo(3);
      assertThat(shop.awaitAnswer(0, "/v1/questions", "\\[")).doesNotContain("history-lost");
    }
  }

  private static void reboot(ShopCluster shop) throws IOException {
    for (NodeSpec node : shop.cluster.nodes()) {
      for (int group = 0; group < shop.cluster.groups().size(); group++) {
        Path log = LayoutRecord.replicaFolder(node.data(), group).resolve("raft");
        Files.delete(log.resolve("original"));
        try (var mark = new Mark(Mark.defaultFolder(), log)) {
          mark.erase();
        }
      }
    }
  }
}
