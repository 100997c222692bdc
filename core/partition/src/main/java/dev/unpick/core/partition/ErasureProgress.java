package dev.unpick.core.partition;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.api.ErasureCommand.Progress;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a partition has got with each order to erase: from its keys' rows to the expiry of the
 * last history that has them, when the order is cleared.
 */
public final class ErasureProgress {
  /** For work on a key at a clock value: the last whose expiry its traces wait for. */
  private final LongUnaryOperator tracesUntil;

  /** Kept for ever, so that no order is carried out twice. */
  private final StateTable<Long, Progress> progress;

  /** The stamps of the orders that have not been cleared. */
  private final Register<List<Long>> live;

  /** Those of them whose keys an open epoch may have in its blocks. */
  private final Register<List<Long>> exposed;

  private final Register<Long> cleared;

  ErasureProgress(Staging staging, LongUnaryOperator tracesUntil) {
    this.tracesUntil = tracesUntil;
    progress =
        staging.table(
            Spaces.META,
            Tables.Meta.ERASURE_PROGRESS,
            stamp -> Keys.of(stamp.longValue()),
            Codec.json(Progress.class));
    live = staging.register(Spaces.META, Tables.Meta.ERASURES_LIVE, Codec.NUMBERS, List.of());
    exposed = staging.register(Spaces.META, Tables.Meta.ERASURES_EXPOSED, Codec.NUMBERS, List.of());
    cleared = staging.register(Spaces.META, Tables.Meta.ERASURES_CLEARED, Codec.NUMBER, 0L);
  }

  public List<Long> live() {
    return live.get();
  }

  /** How many orders have been cleared. */
  public long cleared() {
    return cleared.get();
  }

  /** Null if it has not taken that order. */
  public @Nullable Progress of(long stamp) {
    return progress.get(stamp);
  }

  private Progress ofTaken(long stamp) {
    return requireNonNull(progress.get(stamp));
  }

  /** The stamp of the first order that has rows left to delete. */
  public @Nullable Long firstUnfinished() {
    return live().stream().filter(stamp -> ofTaken(stamp).left() > 0).findFirst().orElse(null);
  }

  void begin(long stamp, int keys) {
    live.set(Stream.concat(live().stream(), Stream.of(stamp)).toList());
    progress.put(stamp, new Progress(stamp, keys, 0, 0, 0, 0, List.of()));
  }

  /** Until its last page, an attached database counts as one key that is left. */
  void named(Sync.Erased page, long now) {
    int count = page.names().size();
    update(
        page.stamp(),
        it ->
            new Progress(
                it.stamp(),
                it.left() + (count == 0 ? -1 : count),
                page.rows(),
                page.rowless(),
                Math.max(now, it.lastCopy()),
                0,
                page.refusals()));
  }

  /** An action at a clock value has deleted some rows, and finished some keys. */
  void deleted(long stamp, long clock, int keys, int rows, int rowless) {
    update(
        stamp,
        it ->
            new Progress(
                stamp,
                it.left() - keys,
                it.rows() + rows,
                it.rowless() + rowless,
                tracesUntil.applyAsLong(clock),
                0,
                it.notes()));
  }

  /** The orders whose rows may be in the history from a clock value on. */
  List<Long> withCopiesFrom(long clock) {
    return live().stream().filter(stamp -> clock <= ofTaken(stamp).lastCopy()).toList();
  }

  void expose(List<Long> stamps) {
    if (!exposed.get().containsAll(stamps)) {
      exposed.set(Stream.concat(exposed.get().stream(), stamps.stream()).distinct().toList());
    }
  }

  /** An epoch has closed, and its blocks expire with the history of this clock value. */
  public void blocksKept(long keptAt) {
    exposed.get().forEach(stamp -> keptUntil(stamp, keptAt));
  }

  void keptUntil(long stamp, long clock) {
    update(
        stamp,
        it ->
            new Progress(
                stamp,
                it.left(),
                it.rows(),
                it.rowless(),
                Math.max(tracesUntil.applyAsLong(clock), it.lastCopy()),
                0,
                it.notes()));
  }

  public void epochsClosed() {
    if (!exposed.get().isEmpty()) {
      exposed.set(List.of());
    }
  }

  /** The orders of which nothing is left from a clock value on. */
  List<Long> dueForClearing(long sweptBefore) {
    return live().stream()
        .filter(stamp -> ofTaken(stamp).left() == 0)
        .filter(stamp -> ofTaken(stamp).lastCopy() < sweptBefore && !exposed.get().contains(stamp))
        .toList();
  }

  void clear(List<Long> stamps, long now) {
    for (long stamp : stamps) {
      update(
          stamp,
          it -> new Progress(stamp, 0, it.rows(), it.rowless(), it.lastCopy(), now, it.notes()));
    }
    live.set(live().stream().filter(it -> !stamps.contains(it)).toList());
    cleared.set(cleared.get() + stamps.size());
  }

  private void update(long stamp, UnaryOperator<Progress> change) {
    progress.put(stamp, change.apply(ofTaken(stamp)));
  }
}
