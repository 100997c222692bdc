package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import dev.unpick.replication.disk.Mark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Synced appends to eight logs at once. Arguments: rocks or segments, a folder, bytes, entries. */
public final class LogStorageBenchmark {
  private static final int LOGS = 8;

  private LogStorageBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    byte[] data = new byte[Integer.parseInt(arguments[2])];
    int entries = Integer.parseInt(arguments[3]);
    new Random(1).nextBytes(data);
    List<LogStorage> logs = new ArrayList<>();
    for (int i = 0; i < LOGS; i++) {
      Path folder = Files.createDirectories(Path.of(arguments[1], "log" + i));
      LogStorage log =
          arguments[0].equals("rocks")
              ? new RocksDBLogStorage(folder.toString(), new RaftOptions())
              : new LogStore(folder, new Mark(null, folder), _ -> {});
      var options = new LogStorageOptions();
      options.setGroupId("log" + i);
      options.setConfigurationManager(new ConfigurationManager());
      options.setLogEntryCodecFactory(LogStore.CODEC);
      log.init(options);
      logs.add(log);
    }
    logs.parallelStream().forEach(log -> append(log, data, 1, entries));
    long cpu = cpuMicros();
    long start = System.nanoTime();
    logs.parallelStream().forEach(log -> append(log, data, entries + 1, entries));
    System.out.printf(
        "%s %d bytes: %d us an append, %d us CPU, %s%n",
        arguments[0],
        data.length,
        (System.nanoTime() - start) / 1000 / entries,
        (cpuMicros() - cpu) / entries / LOGS,
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(it -> it.startsWith("VmRSS"))
            .toList());
    System.exit(0);
  }

  private static void append(LogStorage log, byte[] data, int first, int count) {
    for (int index = first; index < first + count; index++) {
      var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      entry.setId(new LogId(index, 1));
      entry.setData(ByteBuffer.wrap(data));
      log.appendEntries(List.of(entry));
      // JRaft reads each entry back, to learn the term that precedes the next append.
      log.getEntry(index);
    }
  }

  private static long cpuMicros() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1000;
  }
}
