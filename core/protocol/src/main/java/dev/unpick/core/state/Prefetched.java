package dev.unpick.core.state;

import dev.unpick.model.Hashes;
import dev.unpick.model.store.Spaces;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a job has read of the store, so that its merge need not read it again. The leader's tables
 * use a value only if nobody has put its key since the job began.
 */
public final class Prefetched {
  /** A job has seen at least this batch. */
  public final long since;

  private final Map<Key, byte @Nullable []> values = new HashMap<>();

  @SuppressWarnings("ArrayRecordComponent")
  record Key(int space, byte[] bytes, int hash) {
    static Key of(int space, byte[] bytes) {
      return new Key(space, bytes, hashOf(space, bytes));
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key that && space == that.space && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  public Prefetched(long since) {
    this.since = since;
  }

  /** A repair's own tables have filters, and are mostly in memory. */
  static boolean covers(int space) {
    return space < Spaces.ofEpoch(0);
  }

  static int hashOf(int space, byte[] key) {
    return (int) Hashes.of(space, Arrays.hashCode(key)) & Integer.MAX_VALUE;
  }

  /** For the job's thread. A null value says that the store lacks the key. */
  public void add(int space, byte[] key, byte @Nullable [] value) {
    if (covers(space)) {
      values.put(Key.of(space, key), value);
    }
  }

  boolean has(Key key) {
    return values.containsKey(key);
  }

  byte @Nullable [] get(Key key) {
    return values.get(key);
  }
}
