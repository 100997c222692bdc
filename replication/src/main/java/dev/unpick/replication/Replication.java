package dev.unpick.replication;

import dev.unpick.replication.disk.SharedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/** One node's replicas of any number of replicated logs. Any thread may call it. */
public interface Replication extends AutoCloseable {

  /**
   * Starts this node's replica of a group. Before this returns, the listener is given the latest
   * snapshot, if there is one.
   *
   * @param group a letter, then letters, digits, dashes and underscores
   * @throws CorruptionException if what is in the directory is damaged
   */
  ReplicatedLog open(String group, Path directory, Whereabouts where, LogListener listener)
      throws IOException;

  /**
   * Call it while every replica of this node is open. See {@link SharedLog#discardIfUnreadable}.
   */
  void tidy() throws IOException;

  /** Deletes what the shared log has of replicas that have left this node. */
  void forgetDeparted();

  /**
   * How long the quickest small write of any log has taken since the last call, if there was one. A
   * busy machine makes some writes slow, but only a slow disk makes them all so.
   */
  OptionalLong takeQuickestWriteNanos();

  /**
   * When a leader is lost, the replica whose node has run longest stands first, since its code is
   * the warmest. The function gives when a node started, or 0 for long ago, and must not block.
   */
  void preferSeniors(ToLongFunction<String> startedMillis);

  /** Closes the logs that are still open. */
  @Override
  void close();
}
