package dev.unpick.node;

import dev.unpick.replication.disk.OriginalFile;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The file with which an operator says that a data folder has come from a backup. */
final class RestoredSignal {
  private RestoredSignal() {}

  /** Passes it on to each replica, before any opens. */
  static void take(Path data) throws IOException {
    Path signal = data.resolve("restored");
    if (!Files.exists(signal)) {
      return;
    }
    try (DirectoryStream<Path> replicas = Files.newDirectoryStream(data, "group-*")) {
      for (Path replica : replicas) {
        Path raft = replica.resolve("raft");
        if (Files.isDirectory(raft)) {
          new OriginalFile(raft).revoke();
        }
      }
    }
    Files.delete(signal);
  }
}
