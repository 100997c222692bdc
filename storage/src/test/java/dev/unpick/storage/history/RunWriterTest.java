package dev.unpick.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.storage.file.FrameReader;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunWriterTest {
  /** The first keys promise a small run, and the rest crowd into its last pages. */
  @Test
  void startsAgainWhenTheSampleMisleads(@TempDir Path folder) {
    long[] keys =
        LongStream.concat(
                LongStream.range(0, 5000).map(index -> index << 35),
                LongStream.range(0, 20_000).map(index -> (3L << 46) + (index << 31)))
            .toArray();
    var buffer = new PostingBuffer();
    for (int index = 0; index < keys.length; index++) {
      buffer.add(keys[index], 1, index);
    }
    Part part = RunWriter.write(folder, buffer.cursors(), 0, keys.length, Slice.NONE, 0);
    try (var reader = new RunReader(FrameReader.sequential(folder.resolve(part.name())))) {
      for (int index = 0; index < keys.length; index++) {
        assertThat(reader.find(keys[index]).clocks()).containsExactly(index);
        assertThat(reader.find(keys[index] + 1).clocks()).isEmpty();
      }
    }
  }
}
