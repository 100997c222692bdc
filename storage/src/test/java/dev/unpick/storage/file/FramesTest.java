package dev.unpick.storage.file;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.condition.OS.LINUX;

import dev.unpick.storage.error.DiskFullException;
import dev.unpick.storage.error.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;

class FramesTest {
  /** It must not pass for corruption, which would make the host throw the replica away. */
  @Test
  void aFileFromALaterReleaseIsRefusedByItsVersion(@TempDir Path folder) throws IOException {
    Path path = folder.resolve("file");
    try (var file = new FrameWriter(path)) {
      file.finish(file.regionAt(0), new Encoder(), Frames.Kind.SEGMENT);
    }
    byte[] bytes = Files.readAllBytes(path);
    int checksum = bytes.length - Frames.CHECKSUM_BYTES;
    int trailer = checksum - Frames.TRAILER_PAYLOAD;
    Bytes.setInt(bytes, checksum - Integer.BYTES, 2);
    Bytes.setInt(bytes, checksum, Frames.checksum(bytes, trailer, Frames.TRAILER_PAYLOAD, trailer));
    Files.write(path, bytes);
    try (var file = FrameReader.sequential(path)) {
      assertThatThrownBy(() -> file.footer(Frames.Kind.SEGMENT))
          .isExactlyInstanceOf(StoreException.class)
          .hasMessageContaining("format version 2");
    }
  }

  @Test
  @EnabledOnOs(LINUX)
  void aFullDeviceIsReportedAsSuch() {
    Path full = Path.of("/dev/full");
    assertThatThrownBy(() -> Folders.run(full, () -> Files.write(full, new byte[1])))
        .isInstanceOf(DiskFullException.class);
  }
}
