package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import java.util.Map;

/** JRaft's settings. Its defaults suit one big process on a machine, and are not all safe. */
final class Tuning {
  static final int CHUNK_BYTES = 1 << 20;

  private static final Map<String, Integer> PROPERTIES =
      Map.ofEntries(
          // Sizes every shared timer and the core of every pool at one thread.
          Map.entry("jraft.available_processors", 1),
          Map.entry("jraft.timer.global_scheduler_workers", 1),
          Map.entry("jraft.append.entries.threads.send", 1),
          // These pools have no queue, and a task that they refuse stalls a follower for good.
          Map.entry("jraft.closure.threadpool.size.max", 4096),
          Map.entry("jraft.internal.closure.threadpool.size.max", 4096),
          Map.entry("jraft.rpc.closure.threadpool.size.max", 4096),
          // Its recycler would keep megabytes for each thread.
          Map.entry("jraft.recyclers.maxCapacityPerThread", 0),
          // A snapshot is read in steps of this size, whatever the size of the request.
          Map.entry("jraft.byte_buf.size", CHUNK_BYTES));

  private Tuning() {}

  /** JRaft reads these once, when its classes load. */
  static void setSystemProperties() {
    PROPERTIES.forEach((name, value) -> System.getProperties().putIfAbsent(name, value.toString()));
  }

  static void afterStart(NodeOptions node) {
    node.getRaftOptions().setMaxElectionDelayMs(ElectionPace.JITTER_MILLIS);
  }

  static void apply(NodeOptions node) {
    node.setElectionTimeoutMs(ElectionPace.ROUND_MILLIS);
    node.setSnapshotIntervalSecs(0);

    node.setCatchupMargin(100);
    node.setDisableCli(true);
    node.setRpcProcessorThreadPoolSize(1);
    // An unshared timer is a thread that wakes every millisecond.
    node.setSharedTimerPool(true);
    node.setSharedElectionTimer(true);
    node.setSharedVoteTimer(true);
    node.setSharedStepDownTimer(true);
    node.setSharedSnapshotTimer(true);

    RaftOptions raft = node.getRaftOptions();
    raft.setSync(true);
    raft.setSyncMeta(true);
    raft.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
    raft.setElectionHeartbeatFactor(ElectionPace.ROUND_MILLIS / ElectionPace.HEARTBEAT_MILLIS);
    // At start-up this also sets the period of a scanner for reads, which has nothing to do here.
    raft.setMaxElectionDelayMs(3_600_000);
    raft.setDisruptorBufferSize(1024);
    raft.setDisruptorPublishEventWaitTimeoutSecs(3600);
    raft.setMaxLogsInMemoryBytes(32 << 20);
    raft.setMaxReplicatorInflightMsgs(16);
    raft.setMaxBodySize(CHUNK_BYTES / 2);
    raft.setMaxAppendBufferSize(4 * CHUNK_BYTES);
    raft.setMaxByteCountPerRpc(CHUNK_BYTES);
    // Its CRC64 is slow. Frames and log records carry a CRC32C instead.
    raft.setEnableLogEntryChecksum(false);
  }
}
