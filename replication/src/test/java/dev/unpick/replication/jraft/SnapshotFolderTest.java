package dev.unpick.replication.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFolderTest {
  @Test
  void leftoversCanBeDroppedWhileTheyAreListed(@TempDir Path folder) {
    var storage = new SnapshotFolder(folder, new RaftOptions());
    assertThat(storage.init(null)).isTrue();
    SnapshotWriter writer = Objects.requireNonNull(storage.create(false));
    List.of("one", "two", "three").forEach(writer::addFile);

    writer.listFiles().forEach(writer::removeFile);

    assertThat(writer.listFiles()).isEmpty();
  }
}
