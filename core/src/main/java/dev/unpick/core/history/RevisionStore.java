package dev.unpick.core.history;

import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.Spaces;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocks in which epochs write their drafts. Followers keep them without reading them. Those of
 * an epoch that published anything stay until all its actions have expired.
 */
public final class RevisionStore {
  private static final char KEPT_TAG = 'e';

  private final Staging staging;

  /** Workers read this too. A block leaves it only once the store has it. */
  private final Map<BlockId, byte[]> uncommitted = new ConcurrentHashMap<>();

  private final ArrayDeque<Written> written = new ArrayDeque<>();

  /** By the clock when they closed, which is after all their actions. */
  private final Shelf<Kept, Long> kept;

  private final Shelf<Long, Long> epochByRepair;

  private record BlockId(long epoch, long block) {}

  private record Written(BlockId id, long batch) {}

  private record Kept(long clock, long repair) {
    byte[] key() {
      return new Encoder().fixed(clock).fixed(repair).toBytes();
    }
  }

  RevisionStore(Staging staging) {
    this.staging = staging;
    kept = staging.shelf(Spaces.POSTINGS, KEPT_TAG, Kept::key, Codec.NUMBER);
    epochByRepair =
        staging.shelf(Spaces.POSTINGS, 'f', repair -> Keys.of(repair.longValue()), Codec.NUMBER);
  }

  public void put(long epoch, long block, byte[] bytes) {
    var id = new BlockId(epoch, block);
    uncommitted.put(id, bytes);
    written.add(new Written(id, staging.openBatch()));
    staging.put(Spaces.ofRevisions(epoch), RevisionRef.blockKey(block), bytes);
  }

  /** Any thread may ask. */
  public byte @Nullable [] uncommitted(long epoch, long block) {
    return uncommitted.get(new BlockId(epoch, block));
  }

  void forgetCommitted() {
    while (!written.isEmpty() && written.getFirst().batch <= staging.committedBatch()) {
      uncommitted.remove(written.remove().id);
    }
  }

  /** An epoch has closed, and history points into its blocks. */
  public void keep(long epoch, long repair, long clock) {
    staging.release(Spaces.ofRevisions(epoch));
    kept.put(new Kept(clock, repair), epoch);
    epochByRepair.put(repair, epoch);
  }

  /** Null unless the repair is closed, and something that it published here is retained. */
  @Nullable Long epochOf(long repair) {
    return epochByRepair.get(repair);
  }

  void expireBefore(long clock) {
    byte[] end = Staging.tagged(KEPT_TAG, new Kept(clock, 0).key());
    for (Shelf.Found<Long> found : kept.scan(new byte[] {KEPT_TAG}, end, Integer.MAX_VALUE)) {
      var key = new Decoder(Staging.untagged(found.key()));
      var expired = new Kept(key.fixed(), key.fixed());
      kept.put(expired, null);
      epochByRepair.put(expired.repair, null);
      staging.drop(Spaces.ofRevisions(found.value()));
    }
  }
}
