package dev.unpick.node.replica;

import dev.unpick.storage.Scrub;
import dev.unpick.storage.error.CorruptStoreException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for damage in stored files that nothing has needed yet. What it finds stops nothing, since
 * the group may need this replica until it can be spared and rebuilt.
 */
final class Rot {
  private static final Logger LOG = LoggerFactory.getLogger(Rot.class);

  private final String replica;
  private final Scrub scrub;
  private volatile @Nullable CorruptStoreException found;

  Rot(String replica, ReplicaStore store) {
    this.replica = replica;
    scrub = new Scrub(store::latestCheckpoint);
  }

  /** Checks a share of the files, from one thread other than the replica's. */
  void look(double share) {
    try {
      if (found == null) {
        scrub.advance(share);
      }
    } catch (CorruptStoreException e) {
      LOG.error("{}: a stored file is damaged", replica, e);
      found = e;
    } catch (RuntimeException e) {
      LOG.warn("{}: its files could not be checked", replica, e);
    }
  }

  /** Any thread may ask. */
  @Nullable CorruptStoreException found() {
    return found;
  }
}
