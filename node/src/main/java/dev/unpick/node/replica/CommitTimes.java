package dev.unpick.node.replica;

import dev.unpick.backup.LedGroup;
import dev.unpick.model.Catalog;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.CommitClock;
import dev.unpick.model.store.CommitTime;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives one replica's batches their commit times, and shows its log to the backup while it leads.
 * Thread-safe.
 */
final class CommitTimes {
  private static final long CONFIRM_MILLIS = 1000;
  private static final byte[] ENLISTED = {Tables.Control.ENLISTED};

  private final RunningReplica replica;
  private final CommitClock clock;
  private final SteadyClock wall;
  private LedGroup.Point applied = LedGroup.Point.START;
  private CommitTime proposed = CommitTime.NONE;
  private volatile @Nullable Term leading;
  private volatile int enlistedGroups;

  CommitTimes(RunningReplica replica, CommitClock clock, SteadyClock wall) {
    this.replica = replica;
    this.clock = clock;
    this.wall = wall;
  }

  /** The store holds all that earlier leaders have committed. */
  synchronized void lead(long term, long index, Store store) {
    applied(index, store.lastBatch(), CommitTime.of(store));
    proposed = applied.time();
    noteEnlisted(store.get(Spaces.CONTROL, ENLISTED));
    leading = new Term(term, replica.log().status().lineage());
  }

  void follow() {
    leading = null;
  }

  synchronized Batch stamp(Batch batch) {
    proposed = proposed.next(clock, wall.micros());
    if (replica.group() == Catalog.COORDINATOR) {
      batch.puts().stream()
          .filter(put -> put.space() == Spaces.CONTROL && Arrays.equals(put.key(), ENLISTED))
          .forEach(put -> noteEnlisted(put.value()));
    }
    return proposed.stamp(batch);
  }

  private void noteEnlisted(byte @Nullable [] partitions) {
    enlistedGroups = partitions == null ? 0 : Math.toIntExact(Codec.NUMBER.decode(partitions)) + 1;
  }

  synchronized void applied(long index, long batch, CommitTime time) {
    applied = new LedGroup.Point(index, batch, time);
    clock.observe(time.micros());
  }

  synchronized LedGroup.Point last() {
    return applied;
  }

  /** The same object throughout a term. */
  Optional<LedGroup> led() {
    return Optional.ofNullable(leading);
  }

  /** What this leader can vouch for, if it still is one. */
  private synchronized LedGroup.End claim() {
    boolean isAtRest = proposed.equals(applied.time());
    return new LedGroup.End(
        applied, isAtRest ? clock.next(wall.micros()) : applied.time().micros());
  }

  private final class Term implements LedGroup {
    private final long term;
    private final long lineage;

    Term(long term, long lineage) {
      this.term = term;
      this.lineage = lineage;
    }

    @Override
    public int number() {
      return replica.group();
    }

    @Override
    public int enlistedGroups() {
      return enlistedGroups;
    }

    @Override
    public Clocks clocks() {
      long heard = clock.latest();
      long now = wall.micros();
      return new Clocks(Math.max(heard, now), Math.max(0, heard - now));
    }

    @Override
    public void passTime(long commitMicros) {
      clock.observe(commitMicros);
    }

    @Override
    public long lineage() {
      return lineage;
    }

    /**
     * The majority that confirms this leader has then observed the claimed time, and passes it to
     * any later leader with a vote. So an idle group needs no entry to move its backup on.
     */
    @Override
    public CompletableFuture<End> end() {
      End claimed = claim();
      var certain = new End(claimed.last(), claimed.last().time().micros());
      return claimed.equals(certain)
          ? CompletableFuture.completedFuture(certain)
          : replica
              .log()
              .confirmByHeartbeats(term)
              .thenApply(leads -> leads ? claimed : certain)
              .completeOnTimeout(certain, CONFIRM_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void readAfter(long index, LedGroup.Reader reader) {
      replica
          .log()
          .readAfter(index, (at, data) -> reader.take(at, RunningReplica.decode(data).batch()));
    }

    @Override
    public LedGroup.Snapshot snapshot(Path folder) {
      return replica.checkpointInto(folder).join();
    }
  }
}
