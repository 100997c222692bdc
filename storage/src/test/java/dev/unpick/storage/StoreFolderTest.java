package dev.unpick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.unpick.storage.file.Folders;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreFolderTest {
  @Test
  void checkpointsAreNumberedAlikeInEveryLocale(@TempDir Path path) {
    Locale before = Locale.getDefault();
    Locale.setDefault(Locale.of("fa", "IR"));
    try (StoreFolder folder = StoreFolder.create(path)) {
      Path next = folder.commit(Folders.create(folder.newScratch()));

      assertThat(next).hasFileName("checkpoint-000000000001").isEqualTo(folder.latestCheckpoint());
    } finally {
      Locale.setDefault(before);
    }
  }

  @Test
  void aCheckpointInPersianDigitsIsFoundAndSucceeded(@TempDir Path path) {
    assumeThat(System.getProperty("sun.jnu.encoding")).as("file names").isEqualTo("UTF-8");
    try (StoreFolder folder = StoreFolder.create(path)) {
      Path old = Folders.create(path.resolve("checkpoint-۰۰۰۰۰۰۰۰۰۰۰۱"));
      assertThat(folder.latestCheckpoint()).hasFileName(Folders.name(old));

      folder.commit(Folders.create(folder.newScratch()));
      folder.deleteOlderCheckpoints();

      assertThat(folder.latestCheckpoint()).hasFileName("checkpoint-000000000002");
      assertThat(old).doesNotExist();
    }
  }
}
