package dev.unpick.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Samples how much memory this process and the ones that it started hold. Linux only. */
final class Memory implements AutoCloseable {
  private static final Pattern RESIDENT = Pattern.compile("VmRSS:\\s+(\\d+) kB");

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final LongAccumulator largestChild = new LongAccumulator(Math::max, 0);
  private final LongAccumulator largestTotal = new LongAccumulator(Math::max, 0);

  Memory() {
    var _ = timer.scheduleWithFixedDelay(this::sample, 1, 1, TimeUnit.SECONDS);
  }

  /** The peaks so far. The total counts shared libraries once for each process. */
  void report(Figures figures) {
    if (largestTotal.get() > 0) {
      figures
          .put("node_memory_mb", largestChild.get() >> 10)
          .put("total_memory_mb", largestTotal.get() >> 10);
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void sample() {
    var children =
        ProcessHandle.current().descendants().mapToLong(Memory::kilobytes).summaryStatistics();
    largestChild.accumulate(children.getMax());
    largestTotal.accumulate(children.getSum() + kilobytes(ProcessHandle.current()));
  }

  private static long kilobytes(ProcessHandle process) {
    try {
      Matcher resident =
          RESIDENT.matcher(Files.readString(Path.of("/proc", "" + process.pid(), "status")));
      return resident.find() ? Long.parseLong(resident.group(1)) : 0;
    } catch (IOException goneOrNotLinux) {
      return 0;
    }
  }
}
