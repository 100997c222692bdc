package dev.unpick.backup;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.backup.objects.ObjectStore;
import dev.unpick.model.Catalog;
import java.util.List;
import java.util.Objects;

/**
 * Keeps a place to one cluster, which is known by its coordinator's first commit time. Restores and
 * resumes keep that. A namesake has another, and so has the cluster itself once it is emptied.
 */
record Ownership(ObjectStore store, Backup backup) {
  private static final String KEY = "owner";

  record Owner(long origin) {}

  /** Returns whether the place is this cluster's, having claimed it if it was nobody's. */
  boolean claim(long origin) {
    try {
      return read() == origin;
    } catch (BackupException e) {
      if (e.isPassing()) {
        throw e;
      }
    }
    // Release 0.5.0 made no claim, and one can be lost.
    List<Long> uploaders =
        backup
            .incarnations()
            .map(it -> Incarnation.merge(it.heads()).get(Catalog.COORDINATOR))
            .filter(Objects::nonNull)
            .map(it -> it.last().time().origin())
            .filter(it -> it != 0)
            .toList();
    if (!uploaders.isEmpty() && !uploaders.contains(origin)) {
      return false;
    }
    byte[] claim = Documents.encode(new Owner(origin));
    store.putIfAbsent(KEY, claim);
    byte[] found = store.get(KEY);
    try {
      return Documents.decode(KEY, found, Owner.class).origin == origin;
    } catch (BackupException _) {
      store.put(KEY, claim);
      return read() == origin;
    }
  }

  private long read() {
    return Documents.decode(KEY, store.get(KEY), Owner.class).origin;
  }
}
