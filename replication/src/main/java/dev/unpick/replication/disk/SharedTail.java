package dev.unpick.replication.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The end of a replica's log and its latest vote, which are on disk only in the {@link SharedLog}.
 * They are kept in memory too, and move to the replica's own files in bulk. One thread at a time
 * writes, and any may read.
 *
 * <p>Entries in the shared log count only while the replica's folder has the token that they carry.
 * The token is deleted before the log is cut, and whenever it is opened. So whatever has happened
 * to the folder, entries that follow on from its log and have its token are that log's own.
 */
final class SharedTail {
  static final String TOKEN_FILE = "shared-log-token";
  private static final int MAX_BYTES = 1 << 20;

  /** More costs more to write twice than to sync by itself. */
  private static final int MAX_APPEND_BYTES = 128 << 10;

  private final SharedLog shared;
  private final SegmentLog own;
  private final VoteFile votes;
  private final Path directory;
  private final Path tokenFile;

  // Replicas append the same bytes, and should not all move them for the same entry.
  private final int limitBytes = ThreadLocalRandom.current().nextInt(MAX_BYTES / 2, MAX_BYTES);
  private final List<byte[]> entries = new ArrayList<>();
  private long firstIndex;
  private long bytes;
  private volatile boolean isHeld;
  private volatile SharedLog.@Nullable Owner owner;

  SharedTail(SharedLog shared, SegmentLog own, VoteFile votes, Path directory) {
    this.votes = votes;
    this.shared = shared;
    this.own = own;
    this.directory = directory;
    tokenFile = directory.resolve(TOKEN_FILE);
  }

  /** Null if there is none. */
  static @Nullable Long readToken(Path file) throws IOException {
    try {
      byte[] token = Files.readAllBytes(file);
      return token.length == Long.BYTES ? ByteBuffer.wrap(token).getLong() : null;
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /** What an earlier process left in the shared log, from an index on. It changes nothing. */
  static SharedLog.Left leftIn(SharedLog shared, Path directory, long from) throws IOException {
    Path file = directory.resolve(TOKEN_FILE);
    Long token = readToken(file);
    return token == null
        ? new SharedLog.Left(List.of(), List.of())
        : shared.recover(shared.owner(file, token), from);
  }

  /** Takes back what an earlier process left in the shared log. */
  void recover(Consumer<byte[]> found) throws IOException {
    SharedLog.Left left = leftIn(shared, directory, own.lastIndex() + 1);
    for (VoteFile.Vote vote : left.votes()) {
      if (vote.isAfter(votes.vote())) {
        votes.noteShared(vote);
      }
    }
    moveToOwnLog(left.entries());
    left.entries().forEach(found);
    deleteToken();
  }

  boolean hasJoined() {
    return owner != null;
  }

  /** Whether the shared log has to keep anything for this replica. */
  boolean isHeld() {
    return isHeld;
  }

  private synchronized boolean isEmpty() {
    return entries.isEmpty();
  }

  synchronized long lastIndex() {
    return entries.isEmpty() ? own.lastIndex() : firstIndex + entries.size() - 1;
  }

  /** Null if the entry is not here. It may be in the replica's own log by then. */
  synchronized byte @Nullable [] read(long index) {
    long slot = index - firstIndex;
    return slot >= 0 && slot < entries.size() ? entries.get((int) slot) : null;
  }

  void join() throws IOException {
    if (owner == null) {
      long token = ThreadLocalRandom.current().nextLong();
      Files.write(tokenFile, ByteBuffer.allocate(Long.BYTES).putLong(token).array());
      Durable.sync(tokenFile);
      Durable.sync(directory);
      owner = shared.owner(tokenFile, token);
    }
  }

  /** Null if the vote and the entries should go to the replica's own files. */
  synchronized SharedLog.@Nullable Append toShare(
      VoteFile.@Nullable Vote vote, List<byte[]> next, long nextBytes) {
    SharedLog.Owner joined = owner;
    return joined == null || nextBytes > MAX_APPEND_BYTES || bytes + nextBytes > limitBytes
        ? null
        : new SharedLog.Append(joined, vote, lastIndex() + 1, next);
  }

  /** These are now on disk in the shared log. */
  synchronized void add(VoteFile.@Nullable Vote vote, List<byte[]> next) {
    isHeld = true;
    if (vote != null) {
      votes.noteShared(vote);
    }
    if (entries.isEmpty()) {
      firstIndex = own.lastIndex() + 1;
    }
    for (byte[] entry : next) {
      entries.add(entry);
      bytes += entry.length;
    }
  }

  /** Saves the vote. Then it appends the tail, and more entries, with one sync. */
  void moveToOwnLog(List<byte[]> next) throws IOException {
    if (votes.isBehind()) {
      votes.save(votes.vote());
    }
    List<byte[]> all = next;
    if (!isEmpty()) {
      all = new ArrayList<>(entries);
      all.addAll(next);
    }
    if (!isEmpty() || next.stream().mapToLong(entry -> entry.length).sum() > MAX_APPEND_BYTES) {
      own.appendInBulk(all);
    } else if (!all.isEmpty()) {
      own.append(all);
    }
    SharedLog.Owner joined = owner;
    if (joined != null && isHeld) {
      clear();
      shared.release(joined);
    }
  }

  /** After this the replica's folder is whole by itself, and its log may be cut. */
  void leave() throws IOException {
    if (owner != null) {
      moveToOwnLog(List.of());
      deleteToken();
      owner = null;
    }
  }

  private synchronized void clear() {
    isHeld = false;
    entries.clear();
    bytes = 0;
  }

  private void deleteToken() throws IOException {
    if (Files.deleteIfExists(tokenFile)) {
      Durable.sync(directory);
    }
  }
}
