package dev.unpick.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The state behind a log. Calls come one at a time, in log order. Blocking slows the replica. */
public interface LogListener {
  /** An entry of about this size is about to be loaded for the next call. */
  default void expect(int bytes) {}

  void committed(long index, ByteBuffer entry);

  /** This replica leads, and has been given every entry of earlier terms. No term starts twice. */
  void leadershipStarted(long term);

  void leadershipEnded();

  /**
   * Asked only while the log is blank: whether there is state, such as a bulk load, that the log
   * should start from. It is saved as the first snapshot. Replicas that have any must agree on it.
   */
  boolean hasInitialState();

  /**
   * A digest of the loaded snapshot, which is the same wherever the same entries were applied. It
   * is asked for once, of a folder from before release 0.4.0.
   */
  default long stateDigest() {
    return 0;
  }

  /** The last term that went into the initial state. The log's own terms come after it. */
  default long initialTerm() {
    return 0;
  }

  /**
   * Puts the state, as of the entries given so far, into an empty directory, durably. The files
   * must never change afterwards.
   *
   * @return each file's name and checksum; a follower does not fetch one that it already has
   */
  CompletableFuture<Map<String, String>> saveSnapshot(Path directory);

  /**
   * Builds the equal of a leader's snapshot in an empty directory, durably, and checks it. It need
   * not have the same files. It is called on a thread of its own, beside the other calls.
   *
   * @param own this replica's latest snapshot, which may be linked to but not changed
   * @return as {@link #saveSnapshot} does
   * @throws CorruptionException if either snapshot is damaged
   */
  Map<String, String> buildSnapshot(PeerSnapshot offered, @Nullable Path own, Path directory)
      throws IOException;

  /**
   * Replaces the state. The directory must be left as it is, and may vanish after the call.
   *
   * @param fetched whether it has just come from a peer, and the replica is therefore running
   */
  void loadSnapshot(Path directory, boolean fetched) throws IOException;

  /** Reads every byte of a snapshot, and throws if one is wrong. Any thread may call it. */
  void verifySnapshot(Path directory) throws IOException;

  /**
   * The replica has stopped working and must be closed, but not from inside this call. Any thread
   * may make it, and more than once.
   *
   * @param cause a {@link CorruptionException} if opening the same files again cannot help
   */
  void failed(Exception cause);
}
