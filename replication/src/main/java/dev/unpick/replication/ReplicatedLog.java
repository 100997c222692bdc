package dev.unpick.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One replica of a log. An entry commits once a majority has synced it to disk. */
public interface ReplicatedLog extends AutoCloseable {
  int MAX_ENTRY_BYTES = 64 << 20;

  /** How many proposals may be undecided at once. */
  int MAX_PROPOSALS = 64;

  /** Hears, exactly once, how a proposal ended. Neither call may block. */
  interface Proposal {
    /** Called in log order with the listener's calls, in place of {@link LogListener#committed}. */
    void committed(long index);

    /**
     * The entry may still commit, and then reaches the listener like anyone else's. Later proposals
     * can commit without it, so an entry that builds on another must name it.
     */
    void failed(String reason);
  }

  /** Takes entries in order. */
  interface Reader {
    /** Returns whether it wants the next. */
    boolean take(long index, ByteBuffer entry);
  }

  /** Appends an entry, provided that this replica still leads in the given term. */
  void propose(long term, byte[] entry, Proposal proposal);

  /**
   * Succeeds if a majority, asked after this call, still follows this replica in the given term. No
   * other leader had then committed anything when the call was made. No clock is trusted.
   */
  CompletableFuture<Boolean> confirmLeadership(long term);

  /** The same, but it waits for the next heartbeats, and so wakes no idle group. */
  CompletableFuture<Boolean> confirmByHeartbeats(long term);

  /** The node that this replica follows or, failing that, has seen leading. It never blocks. */
  @Nullable String leader();

  LogStatus status();

  /** It never blocks. */
  LogHistory history();

  /** Whether it takes no part because of another history of its group. It never blocks. */
  boolean isDisputed();

  /** Whether its fellows' disks have lately been much quicker. */
  boolean hasSlowDisk();

  /** It never blocks. */
  Doubts doubts();

  /** Reads the saved entries after an index, committed or not, on this thread. */
  void readAfter(long index, Reader reader);

  /**
   * Reads the next share of the applied entries, on this thread, and starts again after the last.
   *
   * @throws CorruptionException if one is damaged. The replica goes on.
   */
  void scrub(double share) throws IOException;

  /** Saves a snapshot through the listener, and drops the log up to the snapshot before it. */
  CompletableFuture<Boolean> snapshot();

  /** The same, even with no new entry, so that the files which only the last one holds can go. */
  CompletableFuture<Boolean> renewSnapshot();

  /** Has later entries go to new files, so that snapshots can drop all that came before. */
  void endFiles();

  /** Starts handing leadership over. False if it could not start. */
  boolean transferLeadership(String node);

  /** Gives up leading in that term, and at once stands for a later one. */
  void standAgain(long term);

  /** On the leader: adds new members once they have caught up, and then removes the others. */
  CompletableFuture<List<String>> changeMembers(List<String> members);

  /** Takes no more part until it is resumed or opened again. The result waits for its disk. */
  CompletableFuture<?> halt();

  /**
   * Halts, and no longer stops the other side of its {@link Fork}, which an operator has chosen.
   */
  CompletableFuture<?> lose();

  /**
   * Goes on from the log that the order names. Whatever that lacks is lost. Each survivor has to be
   * told. It fails if this replica has moved on since it was asked how it stands.
   */
  CompletableFuture<?> resume(Resumption order);

  @Override
  void close();
}
