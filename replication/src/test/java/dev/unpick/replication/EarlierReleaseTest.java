package dev.unpick.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The folders are those of a group of 0.3.0 that was killed. It had saved a snapshot on a, changed
 * its term, and replaced c by d. The last entry is in the logs of a and b alone. Never change them.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EarlierReleaseTest {
  @TempDir Path root;

  @Test
  void itsSnapshotItsLogAndItsMembersAreAllThere() throws IOException {
    unzip("/stored/0.3.0.zip");
    try (var group = new TestGroup(root, "a", "b", "c")) {
      for (String name : List.of("a", "b", "d")) {
        group.start(name);
      }
      group.write("upgraded");
      String[] all = {
        "before the snapshot", "after the snapshot", "after the move", "on two replicas", "upgraded"
      };
      group.awaitEverywhere(all);
      group.awaitCurrent();
      assertThat(group.leader().log.status().members()).containsExactly("a", "b", "d");

      // Only the snapshot of 0.3.0 can refill b, since a's log starts after it.
      if (!group.leader().name.equals("a")) {
        assertThat(group.leader().log.transferLeadership("a")).isTrue();
        Await.until("a leads", () -> group.node("a").leadingTerm > 0);
      }
      group.kill("b");
      group.wipe("b");
      TestNode refilled = group.start("b", List.of("a", "b", "d"), List.of());
      group.awaitEverywhere(all);
      assertThat(refilled.fetchedSnapshot).isNotNull();
    }
  }

  private void unzip(String resource) throws IOException {
    try (var zip = new ZipInputStream(getClass().getResourceAsStream(resource))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectories(root.resolve(entry.getName()));
        } else {
          Files.copy(zip, root.resolve(entry.getName()));
        }
      }
    }
  }
}
