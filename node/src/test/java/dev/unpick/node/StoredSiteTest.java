package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.backup.Backup;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Erasure;
import dev.unpick.node.backup.ClusterRestore;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** If this fails, mend the code: what {@link StoredSite} wrote stands for users' disks. */
@Timeout(240)
@ParameterizedClass
@ValueSource(strings = {"63cfa9c3", "44460707", "0.7.0"})
class StoredSiteTest {
  @TempDir Path folder;

  @Parameter String release;

  @BeforeEach
  void unpack() throws IOException {
    new StoredFolder(release + "/site", Long.MAX_VALUE).unpack(folder);
  }

  @Test
  void aJoinedNodeStaysAMember_andTheBackupGoesOn() throws Exception {
    try (StoredCluster cluster = StoredSite.open(folder)) {
      assertThat(cluster.operator.nodes().join().node("j")).isPresent();
      repairsFurther(cluster);
      var _ = RestoreTest.backedUp(cluster.operator);
    }
  }

  @Test
  void theBackupIsRestored() throws Exception {
    Folders.delete(folder.resolve("data"));
    try (var site = new ShopCluster(folder, 3, "", StoredSite.LAYOUT);
        Backup backup = Backup.open(site.cluster.backup().url())) {
      long now = System.currentTimeMillis();
      var _ =
          new ClusterRestore(site.cluster, site.cluster.nodes(), backup, backup.latestCut(), now)
              .run(false, _ -> {});
    }
    try (StoredCluster cluster = StoredSite.open(folder)) {
      repairsFurther(cluster);
    }
  }

  private void repairsFurther(StoredCluster cluster) {
    assertThat(cluster.read("shop", "accounts", "ann", "owed").asLong()).isEqualTo(250 + 2500);
    cluster.awaitState(cluster.revoke("cake-bot", true), RepairView.State.DONE);
    assertThat(cluster.read("shop", "accounts", "ann", "owed").asLong()).isEqualTo(250 + 400);
    if (release.equals("0.7.0")) {
      StoredCluster.await(
          "the erasure", () -> StoredSite.erasures(cluster).equals(List.of(Erasure.State.ERASED)));
      assertThat(cluster.read("shop", "items", "jam", "price").isMissingNode()).isTrue();
    }
  }
}
