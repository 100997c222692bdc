package dev.unpick.lab.simulate;

import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Under one leader, live actions draw serial numbers without gaps, until a repair is approved or
 * that leader finds that history was lost.
 */
final class PlansTakeNoNumbers implements Checker {
  private record Sequence(int partition, String name) {}

  private record Drawn(long number, long at, long term) {}

  private final Catalog catalog;
  private final Repairs repairs;
  private final LongSupplier now;
  private final Map<Sequence, Drawn> last = new HashMap<>();

  PlansTakeNoNumbers(Catalog catalog, Repairs repairs, LongSupplier now) {
    this.catalog = catalog;
    this.repairs = repairs;
    this.now = now;
  }

  @Override
  public void committed(int partition, Batch batch) {
    boolean findsLoss =
        batch.puts().stream()
            .anyMatch(it -> it.space() == Spaces.META && it.key()[0] == Tables.Meta.LINEAGES);
    for (Batch.Append record : batch.records()) {
      for (Run.Serial serial : HistoryCodec.ACTION.decode(record.bytes()).run().serials()) {
        var drawn = new Drawn(serial.number(), now.getAsLong(), Staging.termOf(batch.id()));
        Drawn before = last.put(new Sequence(partition, serial.sequence()), drawn);
        require(
            before == null
                || before.term != drawn.term
                || findsLoss
                || drawn.number == before.number + catalog.ofPartition(partition).partitions()
                || wasApplyingSince(before.at),
            () -> "Partition " + partition + " drew " + drawn + " after " + before + repairs);
      }
    }
    if (findsLoss) {
      last.keySet().removeIf(it -> it.partition == partition);
    }
  }

  private boolean wasApplyingSince(long time) {
    return repairs.all().stream()
        .anyMatch(repair -> repair.appliedAt != Repairs.NEVER && repair.doneAt >= time);
  }
}
