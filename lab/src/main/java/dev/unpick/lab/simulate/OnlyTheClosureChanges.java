package dev.unpick.lab.simulate;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.node.http.Exchange;
import dev.unpick.oracle.UnaffectedValues;
import dev.unpick.oracle.UnaffectedValues.Sighting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Promise 2, at every moment. No committed state and no read shows a value outside the closure
 * changed, or its row missing.
 */
final class OnlyTheClosureChanges implements Checker {
  private final Replicas replicas;
  private final Repairs repairs;
  private final UnaffectedValues values = new UnaffectedValues();
  private final Map<Integer, Long> lastClocks = new HashMap<>();
  private int done;

  OnlyTheClosureChanges(Replicas replicas, Repairs repairs) {
    this.replicas = replicas;
    this.repairs = repairs;
    done = (int) repairs.views().stream().filter(it -> it.doneMicros() != 0).count();
  }

  @Override
  public void answered(Exchange exchange) {
    if (exchange.reply() instanceof Reply.Read read) {
      values.seen(Sighting.of(read.receipt(), done, begun()));
    }
  }

  @Override
  public void committed(int partition, Batch batch) {
    batch.records().forEach(record -> lastClocks.put(partition, record.clock()));
    Position point = Position.after(lastClocks.computeIfAbsent(partition, replicas::lastClock));
    for (Batch.Put put : batch.puts()) {
      if (put.space() == Spaces.ROWS) {
        byte[] stored = replicas.stores().get(partition - 1).get(Spaces.ROWS, put.key());
        Cells cells = stored == null ? Cells.EMPTY : Codec.CELLS.decode(stored);
        values.seen(
            new Sighting(partition, Keys.row(put.key()), Cells.ALL, cells, point, done, begun()));
      }
    }
  }

  @Override
  public void repairDone(RepairView repair) {
    done++;
  }

  @Override
  public void ended() {
    if (repairs.anyIsLost()) {
      return; // Nobody knows where its revisions belong among the others.
    }
    List<String> wrong = values.wrong(replicas.stores(), repairs.views());
    require(wrong.isEmpty(), () -> wrong.size() + " times, first " + wrong.getFirst() + repairs);
  }

  private int begun() {
    boolean publishing =
        repairs.all().stream()
            .anyMatch(life -> life.doneAt == Repairs.NEVER && life.appliedAt != Repairs.NEVER);
    return done + (publishing ? 1 : 0);
  }
}
