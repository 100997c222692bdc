package dev.unpick.backup;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.backup.objects.ObjectStore;
import dev.unpick.model.Catalog;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * Keeps a place to one cluster, which is known by its coordinator's first commit time. Restores and
 * resumes keep that. A namesake has another, and so has the cluster itself once it is emptied.
 */
record Ownership(ObjectStore store, Backup backup) {
  private static final String KEY = "owner";

  /** An empty object for each cluster that has found the place without an owner. */
  private static final String CLAIMANTS = "claimants";

  record Owner(long origin) {}

  /** Returns whether the place is this cluster's, having claimed it if it was nobody's. */
  boolean claim(long origin) {
    OptionalLong owner = read();
    if (owner.isPresent()) {
      return owner.getAsLong() == origin;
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
    String own = Long.toString(origin);
    store.put(CLAIMANTS + "/" + own, new byte[0]);
    store.putIfAbsent(KEY, claim);
    // The store has no conditional put, or the claim is damaged. Of two that get here at once, at
    // most one finds itself alone.
    if (read().isEmpty()
        && (!uploaders.isEmpty()
            || store.list(CLAIMANTS).stream()
                .filter(it -> it.matches("\\d+"))
                .allMatch(own::equals))) {
      store.put(KEY, claim);
    }
    return read().equals(OptionalLong.of(origin));
  }

  private OptionalLong read() {
    try {
      return OptionalLong.of(Documents.decode(KEY, store.get(KEY), Owner.class).origin);
    } catch (BackupException e) {
      if (e.isPassing()) {
        throw e;
      }
      return OptionalLong.empty();
    }
  }
}
