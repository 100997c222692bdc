package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.topology.NodeReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedFoldersTest {
  @Test
  void onlyMovedFoldersGo_andSoonerFromADiskThatIsFilling(@TempDir Path data) throws IOException {
    for (String name :
        List.of("group-1", "group-1.moved", "group-1.kept-1", "group-1.moved.mine")) {
      Files.createDirectories(data.resolve(name).resolve("store"));
    }
    var folders = new MovedFolders(data, Runnable::run);
    for (int round = 0; round <= MovedFolders.PRESSED_ROUNDS; round++) {
      folders.keepUp(new NodeReport.Disk(100, 50, false, false));
    }
    assertThat(data.resolve("group-1.moved")).exists();

    folders.keepUp(new NodeReport.Disk(100, 20, false, false));
    assertThat(data.toFile().list())
        .containsOnly("group-1", "group-1.kept-1", "group-1.moved.mine");
  }
}
