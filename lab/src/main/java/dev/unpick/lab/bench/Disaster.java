package dev.unpick.lab.bench;

import static java.util.Objects.requireNonNull;

import dev.unpick.backup.Backup;
import dev.unpick.backup.Cut;
import dev.unpick.backup.Window;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Backups;
import dev.unpick.lab.load.Span;
import dev.unpick.node.backup.ClusterRestore;
import dev.unpick.node.config.Cluster;
import dev.unpick.storage.file.Folders;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Loses every disk of a testbed, and restores its cluster from the backup. */
public record Disaster(Testbed bed, Backup backup) implements AutoCloseable {
  /** Beside the cluster file. */
  public static final String FOLDER = "backup";

  public static Disaster of(Testbed bed) {
    return new Disaster(bed, Backup.open(requireNonNull(bed.cluster().backup()).url()));
  }

  /** The last span of time that can be restored. */
  public Optional<Window> latest() {
    return backup.windows().values().stream()
        .map(List::getLast)
        .max(Comparator.comparingLong(Window::latestMicros));
  }

  /** Call it once the nodes are dead. */
  public void loseDisks() {
    bed.cluster().nodes().forEach(node -> Folders.delete(node.data()));
  }

  /** Fills every node's folder. The file may have other jars than ran at that time. */
  public void restore(Cluster file, long micros) throws IOException {
    new ClusterRestore(file, file.nodes(), backup, cutAt(micros), Span.nowMicros() / 1000)
        .run(
            true,
            damage -> {
              throw new CommandFailure(damage);
            });
  }

  public Cut cutAt(long micros) {
    return backup.cutAt(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
  }

  public void release() {
    UnpickClient.await(
        bed.operator().releaseRestore(new Backups.Release("The old cluster is gone", true)));
  }

  @Override
  public void close() {
    backup.close();
  }
}
