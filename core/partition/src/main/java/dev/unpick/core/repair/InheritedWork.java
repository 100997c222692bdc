package dev.unpick.core.repair;

import dev.unpick.core.replay.RemoteValues;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.PendingLog;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Decoder;
import java.util.List;

/**
 * Writes the work of an epoch that an earlier release began, in the form in which a leader recovers
 * it. That release's drafts come as visits, and are made again without telling anybody twice.
 */
public final class InheritedWork {
  private static final int CHUNKS_PER_BATCH_BITS = 24;

  private final PendingLog<RepairQueue.Queued> visits;
  private final PendingLog<Sweep> sweeps;
  private final PendingLog<RemoteValues.Assignment> remote;
  private final StateTable<Position, List<Forecasts.Forecast>> forecasts;

  /** Each batch of a conversion makes its own. */
  public InheritedWork(Staging staging, int space) {
    Register<Long> batches = JobContexts.inheritedBatches(staging, space);
    batches.set(batches.get() + 1);
    long after = batches.get() << CHUNKS_PER_BATCH_BITS;
    visits = RepairQueue.log(staging, space).after(after);
    sweeps = Sweeps.log(staging, space).after(after);
    remote = RemoteLog.log(staging, space).after(after);
    forecasts = Forecasts.table(staging, space);
  }

  public void visit(String key, Position position, Visit visit) {
    visits.add(new RepairQueue.Queued(key, position, visit));
  }

  public void sweep(long term, long mask, Position after, long lastClock) {
    sweeps.add(new Sweep(term, mask, after, lastClock, null));
  }

  public void assign(RemoteValues.Assignment said) {
    remote.add(said);
  }

  /** The input is at an old draft's forecasts. */
  public void forecasts(Position position, Decoder in) {
    List<Forecasts.Forecast> fates = Forecasts.CODEC.reader().apply(in);
    if (!fates.isEmpty()) {
      forecasts.put(position, fates);
    }
  }

  public void flush() {
    visits.flush();
    sweeps.flush();
    remote.flush();
  }
}
