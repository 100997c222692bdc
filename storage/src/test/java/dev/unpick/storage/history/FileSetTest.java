package dev.unpick.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.storage.file.Background;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class FileSetTest {
  @Test
  @Timeout(60)
  void theFilesOfARestoredBackupHoldUpNoSeal_thoughTheirMergesNeverEnd() {
    List<IndexRun> restored = LongStream.range(0, 1000).mapToObj(FileSetTest::run).toList();
    try (var background = new Background()) {
      var files =
          new FileSet<>(
              restored,
              MergePolicy.RUNS,
              background.lane("merge", MergePolicy.RUNS.threads()),
              FileSetTest::neverEnd,
              FileSetTest::neverEnd,
              () -> {});

      LongStream.range(1000, 1010).mapToObj(FileSetTest::run).forEach(files::add);

      assertThat(files.files()).hasSize(1010);
    }
  }

  private static IndexRun run(long clock) {
    return new IndexRun(Path.of(""), new Part("run", 1000, clock, clock, 0, Slice.NONE));
  }

  private static IndexRun neverEnd(List<IndexRun> inputs) {
    try {
      new CountDownLatch(1).await();
      return inputs.getFirst();
    } catch (InterruptedException _) {
      throw new CancellationException();
    }
  }
}
