package dev.unpick.node.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The cluster file that commands use when none is named. It belongs to the working folder, not to
 * the user, so that a command typed in another project cannot reach this one's cluster.
 */
public final class CurrentCluster {
  private static final Path POINTER = Path.of(".unpick", "cluster");
  private static final Path CONVENTIONAL = Path.of("cluster.yaml");

  private CurrentCluster() {}

  public static void remember(Path clusterFile) throws IOException {
    Files.createDirectories(POINTER.getParent());
    Files.writeString(POINTER, clusterFile.toAbsolutePath() + "\n");
  }

  /** The one last started from this folder, unless it has been deleted, or {@code cluster.yaml}. */
  public static Optional<Path> find() throws IOException {
    if (Files.exists(POINTER)) {
      Path started = Path.of(Files.readString(POINTER).strip());
      if (!Files.notExists(started)) {
        return Optional.of(started);
      }
    }
    return Optional.of(CONVENTIONAL).filter(Files::exists);
  }
}
