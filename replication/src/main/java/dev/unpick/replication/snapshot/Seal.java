package dev.unpick.replication.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.LaterFormatException;
import dev.unpick.replication.Members;
import dev.unpick.replication.Position;
import dev.unpick.replication.upgrade.JraftFormats;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * Describes a snapshot, in its folder and to a peer.
 *
 * <pre>
 * CRC32C of the other lines
 * term index members
 * a line for each file: name checksum
 * </pre>
 *
 * @param files the listener's files, each with its checksum
 */
public record Seal(Position last, Members members, Map<String, String> files) {
  static final String FILE = "raft-seal-2";

  public Seal {
    files = Map.copyOf(files);
  }

  public byte[] encode() {
    var text = new StringBuilder(last.term() + " " + last.index() + " " + members + "\n");
    new TreeMap<>(files).forEach((name, sum) -> text.append(name + " " + sum + "\n"));
    return (checksum(text.toString()) + "\n" + text).getBytes(UTF_8);
  }

  public static Seal decode(String subject, byte[] bytes) throws CorruptionException {
    String[] parts = new String(bytes, UTF_8).split("\n", 2);
    if (parts.length < 2 || parts[1].isEmpty() || !parts[0].equals(checksum(parts[1]))) {
      throw new CorruptionException(subject + " does not match its seal");
    }
    List<String[]> lines = parts[1].lines().map(line -> line.split(" ", -1)).toList();
    String[] head = lines.getFirst();
    return new Seal(
        new Position(Long.parseLong(head[0]), Long.parseLong(head[1])),
        Members.parse(head[2]),
        lines.stream().skip(1).collect(Collectors.toMap(line -> line[0], line -> line[1])));
  }

  static Seal read(Path folder) throws IOException {
    String subject = "The snapshot in " + folder;
    for (Path file : Snapshots.children(folder)) {
      String name = file.getFileName().toString();
      // A later release's snapshot is not damaged, and must never be set aside as if it were.
      if (name.matches("raft-seal-\\d+") && !name.equals(FILE) && !name.equals(JraftFormats.SEAL)) {
        throw new LaterFormatException(subject, name.substring(name.lastIndexOf('-') + 1));
      }
    }
    if (Files.exists(folder.resolve(FILE))) {
      return decode(subject, Files.readAllBytes(folder.resolve(FILE)));
    }
    JraftFormats.Described earlier = JraftFormats.snapshot(folder);
    return new Seal(earlier.last(), earlier.members(), earlier.files());
  }

  private static String checksum(String text) {
    var crc = new CRC32C();
    crc.update(text.getBytes(UTF_8));
    return Long.toHexString(crc.getValue());
  }
}
