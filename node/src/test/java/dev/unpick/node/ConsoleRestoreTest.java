package dev.unpick.node;

import dev.unpick.backup.Backup;
import dev.unpick.client.UnpickClient;
import dev.unpick.node.auth.Role;
import dev.unpick.node.backup.ClusterRestore;
import dev.unpick.storage.file.Folders;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The console's card about the backup, in a browser. */
@Timeout(180)
class ConsoleRestoreTest {
  @Test
  void itShowsTheBackup_andReleasesARestoredCluster(@TempDir Path folder) throws Exception {
    try (var browser = new Browser();
        var shop = new ShopCluster(folder, 1, "backup: {url: .}").start();
        var backup = Backup.open(folder.toString())) {
      browser.open(shop.cluster.urls().getFirst());
      browser.type("token", shop.token("olga", Role.OPERATOR));
      browser.click("Sign in");
      browser.click("Cluster");
      browser.sees("s behind");

      shop.stop("n1");
      Folders.delete(folder.resolve("data"));
      new ClusterRestore(
              shop.cluster,
              shop.cluster.nodes(),
              backup,
              backup.latestCut(),
              System.currentTimeMillis())
          .run(false, _ -> {});
      shop.start();
      browser.reload();
      browser.sees("Outside effects are held.");
      browser.click("Release effects…");
      browser.type("reason", "The old one is gone");
      browser.click("Release");

      try (UnpickClient client = shop.client()) {
        while (client.operator(shop.token("olga", Role.OPERATOR)).lastRestore().join().held()) {
          Thread.sleep(20);
        }
      }
    }
  }
}
