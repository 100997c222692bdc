package dev.unpick.node.replica;

import dev.unpick.replication.disk.ReplicaDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What becomes of a replica's files while it is closed. */
final class ReplicaRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRecovery.class);
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final long SEARCH_GAP_NANOS = Duration.ofSeconds(30).toNanos();

  private interface Move {
    Path make() throws IOException;
  }

  private final int group;
  private final Services services;
  private final BooleanSupplier stopped;
  private final ReplicaFolder folder;
  private volatile @Nullable String failure;
  private String lastLogged = "";
  private @Nullable Path unreadable;
  private long searchNotBeforeNanos = System.nanoTime();

  ReplicaRecovery(int group, Services services, BooleanSupplier stopped) {
    this.group = group;
    this.services = services;
    this.stopped = stopped;
    folder = new ReplicaFolder(GroupsConfig.replicaFolder(services.config().data(), group));
  }

  /** Why the replica does not run, if something has failed. */
  @Nullable String failure() {
    return failure;
  }

  void opened() {
    unreadable = null;
    failure = null;
  }

  synchronized void deleteDamaged() {
    folder.deleteDamaged();
  }

  void afterRemoval() {
    putAside(folder::putAsideMoved, "it has moved to other nodes, and these may be deleted");
  }

  /** They are deleted once it runs again, and is still found to lack room. */
  void afterMakingRoom() {
    if (services.survey().apply(group).join().isSoundWithout(services.self())) {
      putAside(folder::putAsideDamaged, "they are out of date, and a snapshot needs their room");
    }
  }

  void afterGivingWay() {
    if (!putAside(folder::keep, "it has gone on without this log")) {
      pause();
    }
  }

  /** Returns when the replica may be opened again. That can take without end. */
  void after(Throwable error) {
    boolean damaged = StorageFault.isDamage(error);
    String description = (damaged ? "Its files are damaged: " : "It failed: ") + error.getMessage();
    if (!description.equals(lastLogged)) {
      lastLogged = description;
      LOG.error("group-{}: the replica has stopped", group, error);
    }
    failure = description;
    if (damaged) {
      while (!stopped.getAsBoolean() && !rebuildIfSpare()) {
        pause();
      }
    } else if (!(StorageFault.isDeviceError(error) && getsPastBadSector())) {
      pause();
    }
  }

  /** The error alone does not say whether a read failed, and whether it would again. */
  private boolean getsPastBadSector() {
    Path shared = GroupsConfig.sharedLogFolder(services.config().data());
    if (System.nanoTime() - searchNotBeforeNanos >= 0) {
      unreadable =
          ReplicaFolder.findUnreadable(folder.path())
              .or(() -> ReplicaFolder.findUnreadable(shared))
              .orElse(null);
      searchNotBeforeNanos = System.nanoTime() + SEARCH_GAP_NANOS;
      if (unreadable != null) {
        LOG.error("group-{}: {} cannot be read", group, unreadable);
      }
    }
    Path file = unreadable;
    if (file == null) {
      return false;
    }
    failure = "Its disk cannot read " + file;
    boolean mended = file.startsWith(shared) ? forgoSharedEntriesIfSpare() : rebuildIfSpare();
    unreadable = mended ? null : file;
    return mended;
  }

  /** Its own files are whole, and lack at most the last seconds. */
  private boolean forgoSharedEntriesIfSpare() {
    try {
      if (services.survey().apply(group).join().hasLogsWithout(services.self())) {
        ReplicaDisk.forgoSharedEntries(GroupsConfig.logFolder(services.config().data(), group));
        return true;
      }
    } catch (IOException e) {
      LOG.warn("group-{}: it cannot let go of the shared log", group, e);
    }
    return false;
  }

  /**
   * Damaged files may still be the best that exist. They stay in place unless a majority has logs
   * without them, and are deleted only if that majority is known to be sound.
   */
  private boolean rebuildIfSpare() {
    Survey survey = services.survey().apply(group).join();
    String why = "this replica is damaged, and will be rebuilt from its peers";
    return survey.isSoundWithout(services.self())
        ? putAside(folder::putAsideDamaged, why)
        : survey.hasLogsWithout(services.self()) && putAside(folder::keep, why);
  }

  private boolean putAside(Move move, String why) {
    try {
      LOG.warn("group-{}: its files are now in {}: {}", group, move.make(), why);
      return true;
    } catch (IOException | RuntimeException e) {
      failure = "Its files cannot be moved aside: " + e.getMessage();
      return false;
    }
  }

  private void pause() {
    Waiting.until(stopped, RETRY);
  }
}
