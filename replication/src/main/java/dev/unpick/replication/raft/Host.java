package dev.unpick.replication.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All that a group needs of its process, apart from files. A simulation supplies its own. */
interface Host {
  String self();

  /** Memory-backed storage for marks, if there is any. */
  @Nullable Path marks();

  /**
   * The answer comes once, on any thread and maybe inside this call. No answer in time is a
   * refusal.
   */
  void request(String peer, String group, Message request, Consumer<Message> answer);

  /** Runs a task that may block. */
  void execute(Runnable task);

  /** Runs a task that does not block. */
  void schedule(long delayMillis, Runnable task);

  /** A number from zero up to, but not including, the bound. */
  int random(int bound);

  /**
   * Whether the thread that made or received entries has nothing better to do than to sync them.
   */
  boolean maySyncInline();

  /** Whether there are other replicas to share a sync with. */
  boolean sharesSyncs();

  /** How many replicas the process has. */
  default int replicas() {
    return 1;
  }

  GroupCommit groupCommit();

  Chores chores();

  LargeAppends largeAppends();

  EntryCache entryCache();

  /**
   * At each multiple of this index, the entries far behind are forgotten even without a snapshot.
   */
  int logWindow();

  /** Calls {@link RaftGroup#contestedBy} of each replica in the process. */
  default void contestedBy(List<String> rivals) {}

  /** A few entries have taken this long to reach the disk. */
  default void wrote(long nanos) {}

  /** See {@link dev.unpick.replication.Replication#preferSeniors}. */
  default long startedMillis(String node) {
    return 0;
  }
}
