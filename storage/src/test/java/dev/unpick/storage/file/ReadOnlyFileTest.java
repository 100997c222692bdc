package dev.unpick.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadOnlyFileTest {
  @Test
  void onlyAFileWithAPermitStaysOpen(@TempDir Path folder) throws IOException {
    Path path = Files.write(folder.resolve("run"), new byte[] {7, 8});
    var permits = new Semaphore(1);
    try (var first = new ReadOnlyFile(path, permits);
        var second = new ReadOnlyFile(path, permits)) {
      assertThat(byteAt(first, 0)).isEqualTo(7);
      assertThat(byteAt(second, 1)).isEqualTo(8);

      Files.delete(path);

      assertThat(byteAt(first, 1)).isEqualTo(8);
      assertThatThrownBy(() -> byteAt(second, 0)).isInstanceOf(NoSuchFileException.class);
    }
    assertThat(permits.availablePermits()).isOne();
  }

  private static int byteAt(ReadOnlyFile file, long position) throws IOException {
    var buffer = ByteBuffer.allocate(1);
    assertThat(file.read(buffer, position)).isOne();
    return buffer.get(0);
  }
}
