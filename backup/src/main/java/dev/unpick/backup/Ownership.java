package dev.unpick.backup;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.backup.objects.ObjectStore;
import dev.unpick.model.Catalog;
import dev.unpick.storage.file.Folders;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Keeps a place to one cluster, which is known by its coordinator's first commit time. Restores and
 * resumes keep that. A namesake has another, and so has the cluster itself once it is emptied.
 */
record Ownership(ObjectStore store, Backup backup) {
  private static final String KEY = "owner";

  /** An empty object, {@code ORIGIN-NAME}, for each claim that has not been withdrawn. */
  private static final String CLAIMANTS = "claimants";

  record Owner(long origin) {}

  /** Returns whether the place is this cluster's, having claimed it if it was nobody's. */
  boolean claim(long origin) {
    Optional<Owner> owner = read();
    if (owner.isPresent()) {
      return owner.get().origin == origin;
    }
    // Release 0.5.0 made no claim, and one can be lost.
    List<Long> uploaders =
        backup
            .incarnations()
            .map(it -> it.progress().get(Catalog.COORDINATOR))
            .filter(Objects::nonNull)
            .map(it -> it.last().time().origin())
            .filter(it -> it != 0)
            .toList();
    boolean isOwn = uploaders.isEmpty() ? isSoleClaimant(origin) : uploaders.contains(origin);
    if (isOwn) {
      store.put(KEY, Documents.encode(new Owner(origin)));
    }
    return isOwn;
  }

  /**
   * Of two that get here at once, at most one finds itself alone. It needs no conditional put,
   * which a store may ignore. Whoever is not alone withdraws, and tries again in its next round.
   */
  private boolean isSoleClaimant(long origin) {
    String claim = CLAIMANTS + "/" + origin + "-" + Folders.uniqueName("");
    store.put(claim, new byte[0]);
    boolean isAlone =
        store.list(CLAIMANTS).stream()
            .map(it -> it.split("-", 2)[0])
            .filter(it -> it.matches("\\d+"))
            .allMatch(Long.toString(origin)::equals);
    if (!isAlone) {
      store.delete(claim);
    }
    return isAlone;
  }

  private Optional<Owner> read() {
    return BackupException.ifSound(() -> Documents.decode(KEY, store.get(KEY), Owner.class));
  }
}
