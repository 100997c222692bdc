package dev.unpick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.unpick.model.store.Batch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrefetchTest {
  private static final Path THREAD_IO = Path.of("/proc/thread-self/io");
  private static final int TERMS = 400_000;

  @TempDir Path folder;

  @Test
  void theOwnerReadsNothingFromTheDiskForTermsThatWerePrefetched() throws Exception {
    assumeTrue(Files.isReadable(THREAD_IO), "This system does not count a thread's reads");
    try (DiskStore store = DiskStore.open(folder, StoreOptions.DEFAULT)) {
      List<Batch.Append> records =
          LongStream.rangeClosed(1, TERMS)
              .mapToObj(clock -> new Batch.Append(clock, new byte[1], new long[] {clock, 1}))
              .toList();
      store.apply(new Batch(1, 0, List.of(), List.of(), records, 0));
      store.settle();
      store.checkpoint(1).join();
      // Only a file that is synced can be dropped.
      dropIndexFromCache();
      assumeTrue(diskBytesToFind(store, termsFrom(1)) > 0, "This file system is in memory");
      dropIndexFromCache();

      store.prefetch(termsFrom(1000), 0);

      assertThat(diskBytesToFind(store, termsFrom(1000))).isZero();
    }
  }

  private static long[] termsFrom(long first) {
    return LongStream.range(first, first + 20).toArray();
  }

  private static long diskBytesToFind(DiskStore store, long[] terms) throws IOException {
    long before = diskBytes();
    long[] found = LongStream.of(terms).map(term -> store.next(term, 1, 0)).toArray();
    long after = diskBytes();
    assertThat(found).isEqualTo(terms);
    return after - before;
  }

  private static long diskBytes() throws IOException {
    var counts = new Properties();
    try (var lines = Files.newBufferedReader(THREAD_IO)) {
      counts.load(lines);
    }
    return Long.parseLong(counts.getProperty("read_bytes"));
  }

  private void dropIndexFromCache() throws IOException, InterruptedException {
    try (var files = Files.walk(folder)) {
      for (Path file : files.filter(it -> it.toString().endsWith(".index")).toList()) {
        var drop = new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0");
        assumeTrue(drop.start().waitFor() == 0, "This needs GNU dd");
      }
    }
  }
}
