package dev.unpick.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrameReaderTest {
  @Test
  void slowReadsAreColdOnlyIfTheirThreadSlept(@TempDir Path folder) throws IOException {
    try (var reader = FrameReader.scattered(Files.createFile(folder.resolve("run")), _ -> true)) {
      for (int read = 0; read < 100; read++) {
        reader.noteRead(90_000, 88_000);
      }
      assertThat(reader.isCold()).isFalse();

      for (int read = 0; read < 10; read++) {
        reader.noteRead(90_000, 20_000);
      }
      assertThat(reader.isCold()).isTrue();
    }
  }
}
