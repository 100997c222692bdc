package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.LaterFormatException;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The folders in which JRaft keeps snapshots. */
final class SnapshotFiles {
  /** Repeats what JRaft's own description of a snapshot says, since that has no checksum. */
  static final String SEAL = "raft-seal-1";

  /** A follower's answer to a snapshot that it found damaged. */
  static final RaftError DAMAGED = RaftError.UNKNOWN;

  private SnapshotFiles() {}

  /** Lists the listener's files. A follower skips one that it has under the same checksum. */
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
    byte[] stored = Files.exists(seal) ? Files.readAllBytes(seal) : new byte[0];
    checkSeal("The snapshot in " + reader.getPath(), stored, reader.load(), reader.listFiles());
  }

  static void checkSeal(String subject, byte[] seal, SnapshotMeta meta, Set<String> files)
      throws CorruptionException {
    if (!Arrays.equals(seal, describe(meta, files))) {
      throw new CorruptionException(subject + " does not match its seal");
    }
  }

  /** Call it before JRaft opens the folder, which deletes what it takes for leftovers. */
  static void checkFormats(Path snapshots) throws IOException {
    for (Path snapshot : children(snapshots)) {
      if (isSnapshot(snapshot) && Files.isDirectory(snapshot)) {
        List<String> names =
            children(snapshot).stream().map(file -> file.getFileName().toString()).toList();
        checkFormat("The snapshot in " + snapshot, names);
      }
    }
  }

  /** A later release's snapshot is not damaged, and must never be set aside as if it were. */
  static void checkFormat(String subject, Collection<String> files) throws IOException {
    for (String name : files) {
      if (name.matches("raft-seal-\\d+") && !name.equals(SEAL)) {
        throw new LaterFormatException(subject, name.substring(name.lastIndexOf('-') + 1));
      }
    }
  }

  /** JRaft answers -1 when a follower cannot load a snapshot, and EIO when it cannot fetch it. */
  static boolean suggestsDamage(ErrorResponse refusal) {
    return refusal.getErrorCode() == DAMAGED.getNumber()
        || refusal.getErrorCode() == RaftError.EIO.getNumber();
  }

  static boolean anyIn(Path snapshots) throws IOException {
    return children(snapshots).stream().anyMatch(SnapshotFiles::isSnapshot);
  }

  private static boolean isSnapshot(Path path) {
    return path.getFileName().toString().startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX);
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
