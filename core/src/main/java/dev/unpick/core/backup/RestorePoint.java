package dev.unpick.core.backup;

import dev.unpick.core.state.Staging;
import dev.unpick.model.api.BackupCommand;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a restore writes into a store.
 *
 * @param term of the group's leader at the cut
 */
public record RestorePoint(String backup, long cutMicros, long term) {
  private static final byte[] KEY = {'@'};
  private static final Codec<RestorePoint> CODEC = Codec.json(RestorePoint.class);

  public static @Nullable RestorePoint in(Store store) {
    byte[] stored = store.get(Spaces.META, KEY);
    return stored == null ? null : CODEC.decode(stored);
  }

  /**
   * What to add to the terms of a store's log. A restored group has a new log, while it and its
   * peers still order batches, reports and directives by the terms of the old one.
   */
  public static long termOffset(Store store) {
    RestorePoint point = in(store);
    return point == null ? 0 : point.term + 1;
  }

  /** The same for every replica, so that each can be restored by itself. */
  public Batch batchFor(Store store) {
    var staging = new Staging(store, term + 1, 1);
    staging.put(Spaces.META, KEY, CODEC.encode(this));
    return Objects.requireNonNull(staging.seal());
  }

  public static BackupCommand.Restored report(
      Store store, boolean paused, long revocations, Map<String, Long> serials) {
    RestorePoint point = in(store);
    return point == null
        ? new BackupCommand.Restored(null, 0, false, revocations, serials)
        : new BackupCommand.Restored(point.backup, point.cutMicros, paused, revocations, serials);
  }
}
