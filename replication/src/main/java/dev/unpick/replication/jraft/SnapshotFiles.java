package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The folders in which JRaft keeps snapshots. */
final class SnapshotFiles {
  private SnapshotFiles() {}

  /** JRaft skips a file that a follower has only if it is listed with a checksum. */
  static void list(SnapshotWriter writer, Map<String, String> checksums) {
    checksums.forEach(
        (name, checksum) ->
            writer.addFile(name, LocalFileMeta.newBuilder().setChecksum(checksum).build()));
  }

  /** JRaft fetches into the folder that an interrupted snapshot left behind, leftovers and all. */
  static void deleteUnlisted(SnapshotReader reader) throws IOException {
    for (Path file : children(Path.of(reader.getPath()))) {
      String name = file.getFileName().toString();
      if (reader.getFileMeta(name) == null && !name.equals(Snapshot.JRAFT_SNAPSHOT_META_FILE)) {
        Files.delete(file);
      }
    }
  }

  static boolean anyIn(Path snapshots) throws IOException {
    return children(snapshots).stream()
        .anyMatch(path -> path.getFileName().toString().startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX));
  }

  private static List<Path> children(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
    }
  }
}
