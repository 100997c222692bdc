package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The folders in which JRaft keeps snapshots. */
final class SnapshotFiles {
  /** Repeats what JRaft's own description of a snapshot says, since that has no checksum. */
  private static final String SEAL = "raft-seal-1";

  private SnapshotFiles() {}

  /** Lists the listener's files. JRaft skips one that a follower has only if it has a checksum. */
  static void seal(SnapshotWriter writer, SnapshotMeta meta, Map<String, String> checksums) {
    checksums.forEach(
        (name, checksum) ->
            writer.addFile(name, LocalFileMeta.newBuilder().setChecksum(checksum).build()));
    writer.addFile(SEAL);
    Path seal = Path.of(writer.getPath(), SEAL);
    try {
      Files.write(seal, describe(meta, writer.listFiles()));
      Durable.sync(seal);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void checkSeal(SnapshotReader reader) throws IOException {
    Path seal = Path.of(reader.getPath(), SEAL);
    if (!Files.exists(seal)
        || !Arrays.equals(Files.readAllBytes(seal), describe(reader.load(), reader.listFiles()))) {
      throw new CorruptionException(
          "The snapshot in " + reader.getPath() + " does not match its seal");
    }
  }

  /** JRaft answers -1 when a follower cannot load a snapshot, and EIO when it cannot fetch it. */
  static boolean suggestsDamage(ErrorResponse refusal) {
    return refusal.getErrorCode() == -1 || refusal.getErrorCode() == RaftError.EIO.getNumber();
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

  private static byte[] describe(SnapshotMeta meta, Set<String> files) {
    return "index %s term %s members %s former %s files %s\n"
        .formatted(
            meta.getLastIncludedIndex(),
            meta.getLastIncludedTerm(),
            String.join(",", meta.getPeersList()),
            String.join(",", meta.getOldPeersList()),
            String.join(",", new TreeSet<>(files)))
        .getBytes(StandardCharsets.UTF_8);
  }

  private static List<Path> children(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
    }
  }
}
