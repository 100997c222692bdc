package dev.unpick.lab.bench;

import dev.unpick.node.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Samples how much memory the nodes hold, and all processes of a run together. Linux only. */
final class Memory implements AutoCloseable {
  private static final Pattern RESIDENT = Pattern.compile("VmRSS:\\s+(\\d+) kB");

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final Testbed bed;
  private final Map<String, Long> peakKilobytes = new ConcurrentHashMap<>();
  private final LongAccumulator peakTotal = new LongAccumulator(Math::max, 0);

  Memory(Testbed bed) {
    this.bed = bed;
    var _ = timer.scheduleWithFixedDelay(this::sample, 1, 1, TimeUnit.SECONDS);
  }

  /** The peaks so far. The total counts shared libraries once for each process. */
  void report(Figures figures) {
    List<Map.Entry<String, Long>> nodes =
        peakKilobytes.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
    if (!nodes.isEmpty() && peakTotal.get() > 0) {
      figures
          .put("node_memory_mb", nodes.getLast().getValue() >> 10)
          .put("largest_node", nodes.getLast().getKey())
          .put("median_node_memory_mb", nodes.get(nodes.size() / 2).getValue() >> 10)
          .put("total_memory_mb", peakTotal.get() >> 10);
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void sample() {
    long total = kilobytes(ProcessHandle.current());
    total += bed.standIns().stream().mapToLong(Memory::kilobytes).sum();
    for (LocalNode node : bed.nodes().nodes()) {
      long resident = node.process().map(Memory::kilobytes).orElse(0L);
      peakKilobytes.merge(node.name(), resident, Math::max);
      total += resident;
    }
    peakTotal.accumulate(total);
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
