package dev.unpick.core.history;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.RevisionBlocks;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The blocks in which epochs write their drafts. Followers keep them without reading them. Those of
 * an epoch that published anything stay until all its actions have expired.
 */
public final class RevisionStore {
  private static final int RECENT_BYTES_PER_CACHE_ENTRY = 4096;

  private static final Codec<List<Long>> EPOCHS =
      new Codec<>(
          (out, epochs) -> epochs.forEach(out::number),
          in -> {
            var epochs = new ArrayList<Long>();
            while (in.hasMore()) {
              epochs.add(in.number());
            }
            return epochs;
          });

  private final Staging staging;

  /**
   * The latest blocks, which are read again most. Workers read it too. It has all that the store
   * lacks.
   */
  private final Map<BlockId, byte[]> recent = new ConcurrentHashMap<>();

  private final ArrayDeque<Written> written = new ArrayDeque<>();

  /**
   * Long blocks leave once they are committed, or every partition's cache would be full of them.
   */
  private final ArrayDeque<Written> writtenLong = new ArrayDeque<>();

  private final long maxRecentBytes;
  private long recentBytes;

  /** By the clock when they closed, which is after all their actions. */
  private final StateTable<Kept, Long> kept;

  private final StateTable<Long, List<Long>> epochsByRepair;

  private record BlockId(long epoch, long block) {}

  private record Written(BlockId id, long batch) {}

  private record Kept(long clock, long repair) {
    byte[] key() {
      return new Encoder().fixed(clock).fixed(repair).toBytes();
    }
  }

  RevisionStore(Staging staging) {
    maxRecentBytes = (long) RECENT_BYTES_PER_CACHE_ENTRY * staging.cacheEntries();
    this.staging = staging;
    kept = staging.table(Spaces.POSTINGS, Tables.Postings.KEPT_EPOCHS, Kept::key, Codec.NUMBER);
    epochsByRepair =
        staging.table(
            Spaces.POSTINGS,
            Tables.Postings.EPOCHS_BY_REPAIR,
            repair -> Keys.of(repair.longValue()),
            EPOCHS);
  }

  public void put(long epoch, long block, byte[] bytes) {
    var id = new BlockId(epoch, block);
    recent.put(id, bytes);
    boolean isLong = bytes.length > RevisionBlocks.MAX_KEPT_BYTES;
    recentBytes += isLong ? 0 : bytes.length;
    (isLong ? writtenLong : written).add(new Written(id, staging.openBatch()));
    staging.put(Spaces.ofRevisions(epoch), RevisionRef.blockKey(block), bytes);
  }

  /** Any thread may ask. */
  public byte @Nullable [] recent(long epoch, long block) {
    return recent.get(new BlockId(epoch, block));
  }

  void forgetCommitted(long mostBytes) {
    trimTo(Math.min(maxRecentBytes, mostBytes));
  }

  private void trimTo(long bytes) {
    while (!writtenLong.isEmpty() && writtenLong.getFirst().batch <= staging.committedBatch()) {
      recent.remove(writtenLong.remove().id);
    }
    while (recentBytes > bytes && written.getFirst().batch <= staging.committedBatch()) {
      recentBytes -= Objects.requireNonNull(recent.remove(written.remove().id)).length;
    }
  }

  /** An epoch has closed without publishing anything. */
  public void drop(long epoch) {
    trimTo(0);
    staging.drop(Spaces.ofRevisions(epoch));
  }

  /** An epoch has closed, and history points into its blocks. */
  public void keep(long epoch, long repair, long clock) {
    trimTo(0);
    staging.release(Spaces.ofRevisions(epoch));
    kept.put(new Kept(clock, repair), epoch);
    epochsByRepair.put(repair, Stream.concat(epochsOf(repair).stream(), Stream.of(epoch)).toList());
  }

  /** The closed ones that are retained. A repair has several if a redo has interrupted it. */
  public List<Long> epochsOf(long repair) {
    return Objects.requireNonNullElse(epochsByRepair.get(repair), List.of());
  }

  /** The closed epochs from one on that have published something here. */
  public List<Long> keptFrom(long first) {
    return kept.all(Tables.Postings.KEPT_EPOCHS).stream()
        .map(StateTable.Found::value)
        .filter(epoch -> epoch >= first)
        .toList();
  }

  /** Those that have closed from one clock value until another. */
  public List<Long> closedBetween(long clock, long end) {
    byte[] from = Staging.tagged(Tables.Postings.KEPT_EPOCHS, new Kept(clock, 0).key());
    return kept
        .scan(
            from,
            Staging.tagged(Tables.Postings.KEPT_EPOCHS, new Kept(end, 0).key()),
            Integer.MAX_VALUE)
        .stream()
        .map(StateTable.Found::value)
        .toList();
  }

  void expireBefore(long clock) {
    byte[] end = Staging.tagged(Tables.Postings.KEPT_EPOCHS, new Kept(clock, 0).key());
    for (StateTable.Found<Long> found :
        kept.scan(new byte[] {Tables.Postings.KEPT_EPOCHS}, end, Integer.MAX_VALUE)) {
      var key = new Decoder(Staging.untagged(found.key()));
      var expired = new Kept(key.fixed(), key.fixed());
      kept.put(expired, null);
      List<Long> rest =
          epochsOf(expired.repair).stream().filter(epoch -> !epoch.equals(found.value())).toList();
      epochsByRepair.put(expired.repair, rest.isEmpty() ? null : rest);
      staging.drop(Spaces.ofRevisions(found.value()));
    }
  }
}
