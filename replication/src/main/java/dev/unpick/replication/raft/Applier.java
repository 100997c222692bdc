package dev.unpick.replication.raft;

import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.LogListener;
import dev.unpick.replication.LogRecord;
import dev.unpick.replication.Members;
import dev.unpick.replication.Position;
import dev.unpick.replication.disk.ReplicaDisk;
import dev.unpick.replication.snapshot.Snapshots;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Makes the listener's calls, one at a time and in log order. They may block, so they run in the
 * background. Only the news of a proposal's commit is given on the thread that learnt it.
 */
final class Applier {
  // A follower applies small entries several at a time, which saves waking two threads for each.
  private static final int MAX_HELD_ENTRIES = 32;
  private static final int MAX_HELD_TICKS = 3;
  private static final int MAX_HELD_BYTES = 256 << 10;

  private final GroupLock lock;
  private final ReplicaDisk disk;
  private final LogListener listener;

  /** Entries and other calls. Their order is fixed under the group's lock. */
  private final Deque<Object> queue = new ArrayDeque<>();

  private long heldBytes;
  private int heldTicks;
  private boolean urgent;
  private boolean running;
  private volatile long overtakenIndex;
  private volatile Position applied;
  private volatile Members members;

  Applier(
      GroupLock lock, ReplicaDisk disk, LogListener listener, Position applied, Members members) {
    this.lock = lock;
    this.disk = disk;
    this.listener = listener;
    this.applied = applied;
    this.members = members;
  }

  /** The last entry that the listener was given. */
  Position applied() {
    return applied;
  }

  /** As of that entry, when asked inside a {@link #call}. */
  Members members() {
    return members;
  }

  synchronized void add(LogEntry entry) {
    queue.add(entry);
    if (entry.getOperation() instanceof Payload payload) {
      byte[] record = payload.record;
      heldBytes += record == null ? MAX_HELD_BYTES : record.length;
      urgent |= payload.proposal != null;
    }
  }

  synchronized void call(GroupLock.Step call) {
    queue.add(call);
    urgent = true;
  }

  /** Replaces the state, and closes the snapshot. The entries that wait are no longer on disk. */
  void load(Snapshots.Snapshot snapshot) {
    overtakenIndex = snapshot.seal().last().index();
    call(
        () -> {
          try (snapshot) {
            listener.loadSnapshot(snapshot.folder(), true);
            members = snapshot.seal().members();
            applied = snapshot.seal().last();
          }
        });
  }

  /** Inside a step. */
  synchronized void tick() {
    start(!queue.isEmpty() && ++heldTicks >= MAX_HELD_TICKS);
  }

  /** Inside a step: starts on the queue, if enough has gathered or it has waited long enough. */
  synchronized void start(boolean overdue) {
    boolean due =
        overdue || urgent || queue.size() >= MAX_HELD_ENTRIES || heldBytes >= MAX_HELD_BYTES;
    if (due && !running && !queue.isEmpty()) {
      running = true;
      if (isOwnProposal(queue.peek())) {
        lock.then(() -> lock.runTask(() -> drain(false)));
      } else {
        lock.inBackground(() -> drain(true));
      }
    }
  }

  private void drain(boolean mayBlock) throws IOException {
    for (Object next; !lock.isStopped() && (next = next(mayBlock)) != null; ) {
      if (next instanceof LogEntry entry) {
        apply(entry);
      } else {
        ((GroupLock.Step) next).run();
      }
    }
  }

  private @Nullable Object next(boolean mayBlock) {
    synchronized (this) {
      if (queue.isEmpty()) {
        running = false;
        urgent = false;
        heldBytes = 0;
        heldTicks = 0;
        return null;
      }
      if (mayBlock || isOwnProposal(queue.peek())) {
        return queue.remove();
      }
    }
    lock.step(() -> lock.inBackground(() -> drain(true)));
    return null;
  }

  private void apply(LogEntry entry) throws IOException {
    long index = entry.getIndex();
    Object operation = entry.getOperation();
    if (index <= overtakenIndex) {
      if (operation instanceof Payload payload && payload.proposal != null) {
        payload.proposal.fail("A snapshot has overtaken the entry");
      }
      return;
    }
    if (operation instanceof UpdateRaftGroupMembersOp change) {
      members = Model.members(change);
    } else if (operation instanceof Payload payload
        && (payload.proposal == null || !payload.proposal.commit(index))) {
      listener.expect(payload.bytes);
      byte[] cached = payload.record;
      LogRecord record = cached == null ? disk.read(index) : LogRecord.decode(cached);
      if (record instanceof LogRecord.Data data) {
        listener.committed(index, data.bytes());
      } else if (index <= overtakenIndex) {
        return;
      } else {
        throw new CorruptionException("The log has lost entry " + index);
      }
    }
    applied = Model.position(entry);
  }

  private static boolean isOwnProposal(@Nullable Object item) {
    return item instanceof LogEntry entry
        && entry.getOperation() instanceof Payload payload
        && payload.proposal != null
        && payload.proposal.isUndecided();
  }
}
