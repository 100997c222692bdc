package dev.unpick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills a real process in the middle of its flushes, seals, merges and checkpoints. */
class CrashTest {
  private static final int KILLS = Integer.getInteger("kills", 5);
  private static final int CHECKPOINT_EVERY = 7;
  private static final int LAST_BATCH = 100_000;

  @Test
  void reopensExactlyAtACheckpointNoOlderThanTheLastOneReported(@TempDir Path folder)
      throws IOException, InterruptedException {
    long seed = Long.getLong("seed", new SplittableRandom().nextLong());
    System.out.println("Repeat the work with -Dtest=CrashTest -Dseed=" + seed);
    var random = new SplittableRandom(seed);
    var work = new RandomWork(seed);
    for (int kill = 0; kill < KILLS; kill++) {
      long reported = runUntilKilled(folder, seed, random.nextInt(1, 8));
      try (var store = DiskStore.open(folder, RandomWork.SMALL)) {
        assertThat(store.checkpointIndex()).isGreaterThanOrEqualTo(reported);
        work.assertSameThroughout(store, work.reference(store.checkpointIndex()));
      }
    }
  }

  private static long runUntilKilled(Path folder, long seed, int checkpoints)
      throws IOException, InterruptedException {
    Process writer =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Writer.class.getName(),
                folder.toString(),
                Long.toString(seed))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      return writer
          .inputReader()
          .lines()
          .mapToLong(Long::parseLong)
          .limit(checkpoints)
          .max()
          .orElseThrow();
    } finally {
      writer.destroyForcibly().waitFor();
    }
  }

  /** Prints the index of each checkpoint once it is durable. */
  static final class Writer {
    private Writer() {}

    public static void main(String[] arguments) {
      var work = new RandomWork(Long.parseLong(arguments[1]));
      try (var store = DiskStore.open(Path.of(arguments[0]), RandomWork.SMALL)) {
        while (store.lastBatch() < LAST_BATCH && !System.out.checkError()) {
          work.play(store, store.lastBatch() + CHECKPOINT_EVERY);
          var _ =
              store
                  .checkpoint(store.lastBatch())
                  .thenAccept(checkpoint -> System.out.println(checkpoint.logIndex()));
        }
      }
    }
  }
}
