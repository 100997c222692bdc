package dev.unpick.cli.backup;

import dev.unpick.backup.Backup;
import dev.unpick.cli.access.ClusterOption;
import dev.unpick.node.config.Cluster;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Says where the backup is. */
final class SourceOptions {
  @Mixin final ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--from",
      paramLabel = "URL",
      description = "The backup's folder or bucket. Default: the cluster file's.")
  private @Nullable String url;

  Backup open() throws IOException {
    if (url != null) {
      return Backup.open(url);
    }
    Cluster.BackupSpec configured = cluster.read().backup();
    if (configured == null) {
      throw new CommandFailure("The cluster file has no backup. Name one with --from URL");
    }
    return Backup.open(configured.url());
  }
}
