package dev.unpick.replication.raft;

import dev.unpick.replication.Position;
import dev.unpick.replication.disk.VoteFile;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;
import java.util.function.Supplier;

/** MicroRaft's store. It only queues each write. Members and snapshots are kept elsewhere. */
final class QueuedStore implements RaftStore {
  private final WriteQueue writes;
  private final Supplier<Position> lastInMemory;

  QueuedStore(WriteQueue writes, Supplier<Position> lastInMemory) {
    this.writes = writes;
    this.lastInMemory = lastInMemory;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    RaftEndpoint candidate = state.getVotedFor();
    writes.save(new VoteFile.Vote(state.getTerm(), candidate == null ? "" : Model.name(candidate)));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      writes.append(entry);
    }
  }

  /** MicroRaft has already cut its own log. */
  @Override
  public void truncateLogEntriesFrom(long index) {
    writes.dropAfter(lastInMemory.get());
  }

  @Override
  public void flush() {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void deleteSnapshotChunks(long index, int count) {}
}
