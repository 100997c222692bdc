package dev.unpick.core.repair;

import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Tables;
import java.util.List;

/**
 * Queues the actions that a repair's patch spans. No index goes by handler, since every write would
 * pay for it, so this reads the headers of all records in the range, a slice at a time.
 */
final class PatchScan implements WorkSource {
  private static final int RECORDS_PER_SLICE_STEP = 8;

  private final Parts parts;
  private final Rulings rulings;
  private final RepairQueue queue;

  /** How far live actions have been read, or the end. */
  private final Register<Position> live;

  /** The same for the calls that earlier repairs have made, which have no record in the log. */
  private final Register<Position> created;

  /** All that the patch spans is in the store from this batch on. */
  private long notBefore;

  PatchScan(Parts parts, int space, Rulings rulings, RepairQueue queue) {
    this.parts = parts;
    this.rulings = rulings;
    this.queue = queue;
    live =
        parts.staging().register(space, Tables.Epoch.PATCH_SCAN_LIVE, Codec.POSITION, Position.END);
    created =
        parts
            .staging()
            .register(space, Tables.Epoch.PATCH_SCAN_CREATED, Codec.POSITION, Position.END);
  }

  /** Call it when the rulings have come. */
  void begin(long horizon) {
    for (Ruling.Patch patch : rulings.changedPatches()) {
      parts.clock().advance(patch.lastClock());
      notBefore = parts.staging().openBatch();
      live.set(Position.min(live.get(), Position.before(Math.max(horizon, patch.sinceMicros()))));
      created.set(live.get());
    }
  }

  @Override
  public Position lowMark() {
    return Position.min(live.get(), created.get());
  }

  /** Reads a slice, unless the queue has enough that is earlier. Returns whether it did. */
  @Override
  public boolean work(boolean queueIsFull) {
    Position from = lowMark();
    if (from.equals(Position.END)
        || parts.staging().committedBatch() < notBefore
        || (queue.isAmple() && queue.lowMark().isBefore(from))) {
      return false;
    }
    var quota = Quota.page(RECORDS_PER_SLICE_STEP * parts.settings().sliceSteps());
    List<Ruling.Patch> patches = rulings.changedPatches();
    Register<Position> reached = from.equals(live.get()) ? live : created;
    Position last =
        from.equals(live.get())
            ? readLive(patches, from, quota)
            : readCreated(patches, from, quota);
    reached.set(
        patches.stream().allMatch(patch -> last.clock() > patch.lastClock()) ? Position.END : last);
    return true;
  }

  private Position readLive(List<Ruling.Patch> patches, Position after, Quota quota) {
    Position last = Position.END;
    for (byte[] record :
        parts
            .staging()
            .store()
            .records(
                after.clock() - (after.isLive() && after.partition() == parts.id() ? 0 : 1),
                quota)) {
      Action action = HistoryCodec.header(record);
      offer(patches, action);
      last = action.position();
    }
    return last;
  }

  private Position readCreated(List<Ruling.Patch> patches, Position after, Quota quota) {
    Position last = Position.END;
    for (Position position : new Archive(parts.staging().store()).revisedPositions(after, quota)) {
      Revised call =
          position.isLive() && position.partition() == parts.id()
              ? null
              : parts.history().get(position);
      if (call != null) {
        offer(patches, call.action());
      }
      last = position;
    }
    return last;
  }

  private void offer(List<Ruling.Patch> patches, Action action) {
    if (patches.stream().anyMatch(patch -> patch.spans(action))) {
      queue.add(action.key(), action.position(), Visit.PLAIN);
    }
  }
}
