package dev.unpick.replication.disk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkTest {
  @Test
  void aFolderThatAnotherUserMayHaveMadeIsNotBelieved(@TempDir Path root) throws IOException {
    Path open = Files.createDirectory(root.resolve("open"));
    Files.setPosixFilePermissions(open, PosixFilePermissions.fromString("rwxrwxrwx"));
    Path link = Files.createSymbolicLink(root.resolve("link"), root);

    for (Path marks : List.of(open, link)) {
      assertThatThrownBy(() -> new Mark(marks, root.resolve("raft")))
          .hasMessageContaining("Other users can write to " + marks);
    }
  }
}
