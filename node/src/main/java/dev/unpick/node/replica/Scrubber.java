package dev.unpick.node.replica;

import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.ReplicatedLog;
import dev.unpick.storage.Scrub;
import dev.unpick.storage.error.CorruptStoreException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for damage in stored files that nothing has needed yet. What it finds stops nothing, since
 * the group may need this replica until it can be spared and rebuilt.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  private final String replica;
  private final Scrub scrub;
  private volatile @Nullable Exception found;

  Scrubber(String replica, ReplicaStore store) {
    this.replica = replica;
    scrub = new Scrub(store::latestCheckpoint);
  }

  /** Checks a share of the files, from one thread other than the replica's. */
  void look(double share, ReplicatedLog log) {
    try {
      if (found == null) {
        scrub.advance(share);
        log.scrub(share);
      }
    } catch (CorruptionException e) {
      LOG.error("{}: its log is damaged", replica, e);
      found = e;
      // The store has that entry, and after a snapshot no restart needs it.
      var _ = log.snapshot();
    } catch (CorruptStoreException e) {
      LOG.error("{}: a stored file is damaged", replica, e);
      found = e;
    } catch (IOException | RuntimeException e) {
      LOG.warn("{}: its files could not be checked", replica, e);
      if (StorageFault.isDeviceError(e)) {
        found = new CorruptionException("A file cannot be read: " + e.getMessage(), e);
      }
    }
  }

  /** Any thread may ask. */
  @Nullable Exception found() {
    return found;
  }
}
