package dev.unpick.core.repair;

import dev.unpick.core.control.Epochs;
import dev.unpick.core.replay.Uses;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Cells;
import dev.unpick.model.Hashes;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Every action and cell of one partition that an attempt has used. All that it has drafted, told or
 * published rests on those alone, so another attempt that keeps away from them cannot outdate it.
 */
final class UsedCells {
  /** A use of more cells counts as one of their whole row, so that wide rows take little room. */
  private static final int FEW_CELLS = 8;

  // Pretend cells.
  private static final int WHOLE_ROW = Long.SIZE;
  private static final int SOME_FIELDS = Long.SIZE + 1;

  private final boolean overtakes;
  private final FingerprintSet read;
  private final FingerprintSet added;
  private final FingerprintSet set;
  private final Register<Boolean> whole;

  UsedCells(Staging staging, long epoch) {
    int space = Spaces.ofEpoch(epoch);
    overtakes = Epochs.isOdd(epoch);
    read = new FingerprintSet(staging, space, Tables.Epoch.USED_READ, Tables.Epoch.USED_READ_SIZE);
    added = new FingerprintSet(staging, space, Tables.Epoch.USED_ADD, Tables.Epoch.USED_ADD_SIZE);
    set = new FingerprintSet(staging, space, Tables.Epoch.USED_SET, Tables.Epoch.USED_SET_SIZE);
    whole = staging.register(space, Tables.Epoch.USED_WHOLE, RepairAttempt.FLAG, false);
  }

  /** Call it before the attempt's first job. */
  void begin() {
    whole.set(true);
  }

  /** Release 0.5.0 kept none. */
  boolean isWhole() {
    return whole.get();
  }

  void add(Uses uses) {
    uses.forEach(Uses.Way.READ, (row, cells) -> hash(row, cells, overtakes, read::add));
    uses.forEach(Uses.Way.ADD, (row, cells) -> hash(row, cells, overtakes, added::add));
    uses.forEach(Uses.Way.SET, (row, cells) -> hash(row, cells, overtakes, set::add));
  }

  /** The uses are an overtaker's. */
  boolean mayHaveAddedTo(Uses uses) {
    LongStream.Builder hashes = LongStream.builder();
    uses.forEach(Uses.Way.ADD, (row, cells) -> hash(row, cells, true, hashes));
    return hashes.build().anyMatch(added::mayContain);
  }

  /** An overtaker has the hashes of what it would collide with. */
  private static void hash(long row, long cells, boolean ofOvertaker, LongConsumer hashes) {
    boolean wide = Long.bitCount(cells) > FEW_CELLS;
    if (wide || ofOvertaker) {
      hashes.accept(Hashes.of(row, WHOLE_ROW));
    }
    if (wide == ofOvertaker && (wide || cells != Cells.EXISTENCE)) {
      hashes.accept(Hashes.of(row, SOME_FIELDS));
    }
    for (long rest = wide ? cells & Cells.EXISTENCE : cells; rest != 0; rest &= rest - 1) {
      hashes.accept(Hashes.of(row, Cells.first(rest)));
    }
  }

  /** It goes through all of this one, which should be the smaller. */
  boolean meets(UsedCells other) {
    return set.meets(other.set)
        || set.meets(other.read)
        || set.meets(other.added)
        || read.meets(other.set)
        || read.meets(other.added)
        || added.meets(other.set)
        || added.meets(other.read);
  }

  /** Call it before each seal, so that no batch has work without its uses. */
  void flush() {
    read.flush();
    added.flush();
    set.flush();
  }
}
