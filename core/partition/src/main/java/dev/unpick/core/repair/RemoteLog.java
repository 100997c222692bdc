package dev.unpick.core.repair;

import dev.unpick.core.replay.RemoteCell;
import dev.unpick.core.replay.RemoteValues;
import dev.unpick.core.replay.RemoteValues.Assignment;
import dev.unpick.core.state.PendingLog;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Keeps an epoch's {@link RemoteValues} durable. The assignments to the cells in the heap are in a
 * log. Past a bound, the oldest cells are saved whole instead, and leave both the log and the heap.
 */
final class RemoteLog {
  /** A cell with more at a time stays, since it would be saved again and again, ever longer. */
  private static final int BUSY_ASSIGNMENTS = 256;

  /** So does a longer one, which each read would load whole. */
  private static final int BUSY_BYTES = 16 << 10;

  private final RemoteValues remote;
  private final Staging staging;
  private final PendingLog<RemoteCell> log;
  private final Register<Long> anySaved;
  private final SequencedMap<RemoteCell, List<PendingLog.Entry<RemoteCell>>> logged =
      new LinkedHashMap<>();
  private final Set<RemoteCell> busy = new HashSet<>();

  /** By the batch that saves each, oldest first. */
  private final SequencedMap<RemoteCell, Long> leaving = new LinkedHashMap<>();

  private long assignments;

  /** The function says what this leader keeps of an earlier one's assignment. */
  RemoteLog(RemoteValues remote, Staging staging, int space, UnaryOperator<Assignment> kept) {
    this.remote = remote;
    this.staging = staging;
    anySaved = staging.register(space, Tables.Epoch.REMOTE_STEPS_EXIST, Codec.NUMBER, 0L);
    if (anySaved.get() != 0) {
      remote.heedStore();
    }
    log = new PendingLog<>(staging, space, Tables.Epoch.REMOTE_CELLS, RemoteCell.CODEC);
    log.recover(
        entry -> {
          Assignment said = kept.apply(entry.item().assignment());
          apply(RemoteCell.of(said), said, entry);
        });
  }

  RemoteCell assign(Assignment said) {
    RemoteCell packed = RemoteCell.of(said);
    apply(packed, said, log.add(packed));
    return packed;
  }

  private void apply(RemoteCell key, Assignment said, PendingLog.Entry<RemoteCell> entry) {
    if (said.last().isBefore(said.first())) {
      return;
    }
    remote.assign(key, said);
    leaving.remove(key);
    if (busy.contains(key)) {
      return;
    }
    var entries = logged.merge(key, List.of(entry), RemoteLog::joined);
    assignments++;
    if (entries.size() > BUSY_ASSIGNMENTS) {
      busy.add(key);
      logged.remove(key);
      assignments -= entries.size();
    }
  }

  private static <T> List<T> joined(List<T> earlier, List<T> more) {
    List<T> all = earlier.size() == 1 ? new ArrayList<>(earlier) : earlier;
    all.addAll(more);
    return all;
  }

  /** Takes a cell's assignments out of the log. */
  void release(RemoteCell key) {
    var entries = logged.remove(key);
    if (entries != null) {
      entries.forEach(log::release);
      assignments -= entries.size();
    }
  }

  /** Call it before each seal. */
  void flush(long mostAssignments) {
    while (!leaving.isEmpty() && leaving.firstEntry().getValue() <= staging.committedBatch()) {
      remote.evict(leaving.pollFirstEntry().getKey());
    }
    for (long bytes = 0; assignments > mostAssignments && bytes < QuotaMeter.LIMIT; ) {
      if (anySaved.get() == 0) {
        anySaved.set(1L);
        remote.heedStore();
      }
      RemoteCell oldest = logged.firstEntry().getKey();
      int saved = remote.save(oldest, staging);
      bytes += saved;
      release(oldest);
      if (saved > BUSY_BYTES) {
        busy.add(oldest);
      } else {
        leaving.put(oldest, staging.openBatch());
      }
    }
    log.flush();
  }
}
