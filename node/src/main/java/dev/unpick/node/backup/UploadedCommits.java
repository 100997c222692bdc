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
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How far the backup has each group. A group that starts with less has gone back in time. */
public final class UploadedCommits {
  private static final Logger LOG = LoggerFactory.getLogger(UploadedCommits.class);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration LONGEST_READ = Duration.ofMinutes(1);
  private static final Duration GAP = Duration.ofSeconds(1);

  private final @Nullable Backup backup;
  private final String incarnation;
  private final boolean hasUploaded;
  private @Nullable CompletableFuture<Map<Integer, CommitTime>> reading;

  public UploadedCommits(@Nullable Backup backup, String incarnation, NodeSpec self) {
    this.backup = backup;
    this.incarnation = incarnation;
    hasUploaded = Files.exists(BackupAgent.scratchOf(self));
  }

  /** By group. It fails if the backup does not answer soon. Those who ask together share a read. */
  public synchronized CompletableFuture<Map<Integer, CommitTime>> read() {
    Backup place = backup;
    if (place == null) {
      return CompletableFuture.completedFuture(Map.of());
    }
    if (reading == null || reading.isDone()) {
      reading =
          CompletableFuture.supplyAsync(
                  () -> await(place.incarnation(incarnation)), Thread::startVirtualThread)
              .orTimeout(LONGEST_READ.toMillis(), TimeUnit.MILLISECONDS)
              .whenComplete(UploadedCommits::logFailure);
    }
    return reading;
  }

  private static void logFailure(@Nullable Object commits, @Nullable Throwable error) {
    if (error != null) {
      LOG.warn("This node's data cannot be compared with the backup yet: {}", error.toString());
    }
  }

  private Map<Integer, CommitTime> await(Incarnation own) {
    var commits = new HashMap<Integer, CommitTime>();
    BooleanSupplier answers =
        () -> {
          try {
            commits.putAll(own.lastCommits());
            // A share that is yet to be mounted looks missing or empty.
            return !hasUploaded || !commits.isEmpty();
          } catch (BackupException e) {
            LOG.debug("The backup does not answer yet", e);
            return false;
          }
        };
    if (!Waiting.until(answers, PATIENCE, GAP)) {
      throw new IllegalStateException("It does not answer, or has nothing of this cluster");
    }
    return commits;
  }
}
