package dev.unpick.cli.access;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.local.CurrentCluster;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names the cluster file. */
public final class ClusterOption {
  @Option(
      names = {"-c", "--cluster"},
      paramLabel = "FILE",
      order = 900,
      defaultValue = "${env:UNPICK_CLUSTER}",
      description =
          "The cluster file. Default: $UNPICK_CLUSTER, the one last started from this folder, or"
              + " cluster.yaml.")
  private @Nullable Path file;

  boolean isAtHand() throws IOException {
    return file != null || CurrentCluster.find().isPresent();
  }

  public Cluster read() throws IOException {
    return read(null);
  }

  /** Reads the file that a command was given as its argument, if it was given one. */
  public Cluster read(@Nullable Path argument) throws IOException {
    Path named = argument != null ? argument : file;
    return ClusterFile.read(
        named != null
            ? named
            : CurrentCluster.find()
                .orElseThrow(
                    () ->
                        new CommandFailure(
                            "No cluster was started from this folder, and it has no cluster.yaml."
                                + " Name one with --cluster FILE")));
  }
}
