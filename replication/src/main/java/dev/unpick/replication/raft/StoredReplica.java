package dev.unpick.replication.raft;

import dev.unpick.replication.LogListener;
import dev.unpick.replication.LogRecord;
import dev.unpick.replication.Members;
import dev.unpick.replication.Position;
import dev.unpick.replication.disk.Durable;
import dev.unpick.replication.disk.ReplicaDisk;
import dev.unpick.replication.disk.VoteFile;
import dev.unpick.replication.snapshot.Seal;
import dev.unpick.replication.snapshot.Snapshots;
import io.microraft.model.log.LogEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica finds in its folder: {@code vote}, {@code log/}, {@code written}, {@code serials},
 * {@code reigns}, {@code snapshots/}, {@code fetching/} for what has arrived of a leader's
 * snapshot, and {@code shared-log-token}.
 *
 * @param seal null if there is no snapshot
 * @param entries those after the snapshot, with their data left on disk
 */
record StoredReplica(
    ReplicaDisk disk, Snapshots snapshots, @Nullable Seal seal, List<LogEntry> entries) {

  /** Gives the listener its snapshot. */
  static StoredReplica read(Path directory, Host host, Members first, LogListener listener)
      throws IOException {
    Durable.createDirectories(directory);
    var snapshots = new Snapshots(directory.resolve("snapshots"));
    var disk =
        new ReplicaDisk(directory, host.marks(), host.groupCommit().log(), snapshots.covered());
    try {
      snapshots.deleteLeftovers();
      List<ReplicaDisk.Outlined> outline = disk.takeOutline();
      if (snapshots.latest() == null && outline.isEmpty() && listener.hasInitialState()) {
        seed(disk, snapshots, first, listener);
      }
      if (host.sharesSyncs()) {
        // Already its first vote then shares a sync with those of the others that start.
        disk.tidy();
      }
      try (Snapshots.Snapshot latest = snapshots.borrowLatest()) {
        if (latest != null) {
          listener.loadSnapshot(latest.folder(), false);
        }
      }
      return new StoredReplica(
          disk, snapshots, snapshots.latest(), entries(snapshots.latest(), outline));
    } catch (IOException | RuntimeException e) {
      disk.close();
      throw e;
    }
  }

  Position last() {
    return entries.isEmpty() ? snapshots.covered() : Model.position(entries.getLast());
  }

  /** A snapshot can reach the disk before the term that it ends in, and a vote file can be lost. */
  VoteFile.Vote vote(String self) {
    return disk.vote().term() >= last().term()
        ? disk.vote()
        : new VoteFile.Vote(last().term(), self);
  }

  /** Saves the listener's state as if it were the first entry, which no log will ever hold. */
  private static void seed(
      ReplicaDisk disk, Snapshots snapshots, Members first, LogListener listener)
      throws IOException {
    long term = Math.max(1, listener.initialTerm());
    if (disk.vote().term() < term) {
      disk.save(new VoteFile.Vote(term, ""));
    }
    var position = new Position(term, 1);
    Path draft = snapshots.newDraft();
    snapshots.commit(draft, new Seal(position, first, listener.saveSnapshot(draft).join()));
    disk.restartAfter(position);
  }

  private static List<LogEntry> entries(@Nullable Seal seal, List<ReplicaDisk.Outlined> outline) {
    long index = seal == null ? 0 : seal.last().index();
    Members members = seal == null ? null : seal.members();
    List<LogEntry> entries = new ArrayList<>();
    for (ReplicaDisk.Outlined found : outline) {
      LogRecord record = found.record();
      // MicroRaft takes a change as proof that the one before it has committed. That is not so of
      // the repetitions in a log of 0.3.0.
      boolean repeats =
          found.fromJraft()
              && record instanceof LogRecord.Change change
              && change.members().hasSameAs(members);
      members = record instanceof LogRecord.Change change ? change.members() : members;
      entries.add(
          Model.entry(
              ++index,
              repeats ? new LogRecord.TermStart(record.term()) : record,
              null,
              found.bytes()));
    }
    return entries;
  }
}
