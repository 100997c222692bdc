package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.replay.BlockWriter;
import dev.unpick.core.replay.RemoteCell;
import dev.unpick.core.replay.RemoteValues;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what notices and answers have said about other partitions' cells, for workers and for the
 * next leader. A long value goes to the epoch's blocks, and only its address stays in memory.
 */
final class RemoteCellCache {
  /** A value up to this long always stays in memory, and a longer one while there is room. */
  private static final int SHORT_CHARS = 64;

  private final History history;
  private final long epoch;
  private final RemoteValues remote;
  private final JobContexts contexts;
  private final MemoryBudget memoryBudget;
  private final RemoteLog log;
  private long heldChars;

  RemoteCellCache(
      History history,
      Staging staging,
      int space,
      long epoch,
      RemoteValues remote,
      JobContexts contexts,
      MemoryBudget memoryBudget) {
    this.history = history;
    this.epoch = epoch;
    this.remote = remote;
    this.contexts = contexts;
    this.memoryBudget = memoryBudget;
    // Whoever needs a value for which this leader has no room asks for it again.
    log =
        new RemoteLog(remote, staging, space, said -> admit(said.value()) ? said : said.unknown());
  }

  RemoteValues remote() {
    return remote;
  }

  RemoteCell assign(RemoteValues.Assignment said) {
    Value value = said.value();
    RemoteValues.Assignment kept =
        value == null || admit(value) ? said : said.storedAt(store(value));
    return log.assign(kept);
  }

  private boolean admit(@Nullable Value value) {
    int chars = value == null || value.chars() <= SHORT_CHARS ? 0 : value.chars();
    boolean fits = chars == 0 || heldChars + chars <= memoryBudget.remoteValues();
    heldChars += fits ? chars : 0;
    return fits;
  }

  private long store(Value value) {
    var writer = new BlockWriter(contexts.newNumber());
    long address = writer.add(out -> out.value(value));
    writer.finish((bytes, block) -> history.revisions().put(epoch, block, bytes));
    return address;
  }

  /** What a cell of a read is now said to have held, or null if its source must be asked. */
  @Nullable Value of(Reads.Remote read, int cell) {
    return remote.at(
        read.partition(),
        read.row(),
        cell,
        read.point(),
        read.values().get(cell),
        address -> history.blocks().value(epoch, address));
  }

  void release(RemoteCell cell) {
    log.release(cell);
  }

  /** Call it before each seal. */
  void flush() {
    log.flush(memoryBudget.remoteAssignments());
  }
}
