package dev.unpick.node.backup;

import dev.unpick.backup.Backup;
import dev.unpick.backup.Incarnation;
import dev.unpick.backup.objects.BackupException;
import dev.unpick.model.store.CommitTime;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.replica.Waiting;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How far the backup has each group. A node that starts with less has gone back in time. */
public final class UploadedCommits {
  private static final Logger LOG = LoggerFactory.getLogger(UploadedCommits.class);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration GAP = Duration.ofSeconds(1);

  private UploadedCommits() {}

  /** By group. No write waits for the backup, so there are none if it does not answer soon. */
  public static CompletableFuture<Map<Integer, CommitTime>> read(
      @Nullable Backup backup, String incarnation, NodeSpec self) {
    if (backup == null) {
      return CompletableFuture.completedFuture(Map.of());
    }
    boolean hasUploaded = Files.exists(BackupAgent.scratchOf(self));
    return CompletableFuture.supplyAsync(
            () -> {
              Incarnation own = backup.incarnation(incarnation);
              return hasUploaded ? awaitSome(own) : own.lastCommits();
            },
            Thread::startVirtualThread)
        .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(
            error -> {
              LOG.warn(
                  "This node's data could not be compared with the backup: {}", error.toString());
              return Map.of();
            });
  }

  /** A share that is yet to be mounted looks missing or empty. */
  private static Map<Integer, CommitTime> awaitSome(Incarnation own) {
    var commits = new HashMap<Integer, CommitTime>();
    Waiting.until(
        () -> {
          try {
            commits.putAll(own.lastCommits());
          } catch (BackupException e) {
            LOG.debug("The backup does not answer yet", e);
          }
          return !commits.isEmpty();
        },
        PATIENCE,
        GAP);
    return commits;
  }
}
