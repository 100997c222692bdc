package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.backup.Backup;
import dev.unpick.backup.Incarnation;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.replication.disk.Mark;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** To a node, a snapshot of its whole disk is a reboot. Only the backup can tell them apart. */
@Timeout(180)
class DiskSnapshotTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writesThatOnlyTheBackupHasAreALoss(boolean rolledBack) throws Exception {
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
      for (int group = 0; group < shop.cluster.groups().size(); group++) {
        Path log = LayoutRecord.replicaFolder(data, group).resolve("raft");
        Files.delete(log.resolve("original"));
        try (var mark = new Mark(Mark.defaultFolder(), log)) {
          mark.erase();
        }
      }

      // Its share is mounted a moment late.
      Path unmounted = Files.move(place, folder.resolve("unmounted"));
      shop.start("n1");
      Files.move(unmounted, place, StandardCopyOption.REPLACE_EXISTING);

      assertThat(NewDisksTest.sell(shop)).isEqualTo(rolledBack ? 2 : 3);
      String questions = shop.awaitAnswer(0, "/v1/questions", rolledBack ? "history-lost" : "\\[");
      assertThat(questions.contains("history-lost")).isEqualTo(rolledBack);
    }
  }
}
