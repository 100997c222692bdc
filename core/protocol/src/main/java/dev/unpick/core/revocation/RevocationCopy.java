package dev.unpick.core.revocation;

import dev.unpick.core.state.Staging;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link RevocationLog} of a replica that has no leader. Such a replica cannot tell which of
 * its last entries have committed, so it has not applied them, and they are laid over its store
 * here.
 */
public final class RevocationCopy {
  private static final int PAGE = 256;
  private static final List<Character> TAGS =
      List.of(Tables.Meta.REVOCATION_LOG, Tables.Meta.REVOCATION_MARKS);

  private final MemoryStore copy = new MemoryStore();

  /** On the store's own thread. Any one thread may use the result. */
  public RevocationCopy(Store store) {
    var puts = new ArrayList<Batch.Put>();
    for (char tag : TAGS) {
      store
          .entries(Spaces.META, new byte[] {(byte) tag}, new byte[] {(byte) (tag + 1)}, PAGE)
          .forEachRemaining(it -> puts.add(new Batch.Put(Spaces.META, it.key(), it.value())));
    }
    copy.apply(new Batch(store.lastBatch(), 0, puts, List.of(), List.of(), 0));
  }

  /** Takes the log's next batch. */
  public void take(Batch batch) {
    List<Batch.Put> puts =
        batch.puts().stream()
            .filter(it -> it.space() == Spaces.META && TAGS.contains((char) it.key()[0]))
            .toList();
    copy.apply(new Batch(batch.id(), batch.follows(), puts, List.of(), List.of(), 0));
  }

  public RevocationLog open() {
    return new RevocationLog(new Staging(copy, 0, PAGE));
  }
}
