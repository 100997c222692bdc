package dev.unpick.node.replica;

import dev.unpick.storage.file.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Makes one of a replica's files look as if a later release had written it, checksums and all. */
final class LaterRelease {
  private LaterRelease() {}

  static void rewrite(Path raft, String part) throws IOException {
    switch (part) {
      case "seal" -> raiseLastDigit(find(raft, "raft-seal-2"));
      case "log" -> raiseLastDigit(find(raft, ".log1"));
      case "vote" -> {
        byte[] longer = Arrays.copyOf(Files.readAllBytes(raft.resolve("vote")), 1024);
        ByteBuffer.wrap(longer).putInt(4, 9).putInt(0, checksum(longer, 4, longer.length - 4));
        Files.write(raft.resolve("vote"), longer);
      }
      default -> {
        Path manifest = find(raft, ".manifest");
        byte[] bytes = Files.readAllBytes(manifest);
        int trailer = bytes.length - 20;
        ByteBuffer.wrap(bytes)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(trailer + 12, 9)
            .putInt(trailer + 16, checksum(bytes, trailer, 16) ^ (int) Hashing.mix(trailer + 1L));
        Files.write(manifest, bytes);
      }
    }
  }

  private static void raiseLastDigit(Path file) throws IOException {
    Files.move(file, Path.of(file.toString().replaceFirst("\\d$", "9")));
  }

  private static Path find(Path folder, String ending) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(file -> file.toString().endsWith(ending)).findFirst().orElseThrow();
    }
  }

  private static int checksum(byte[] bytes, int start, int length) {
    var crc = new CRC32C();
    crc.update(bytes, start, length);
    return (int) crc.getValue();
  }
}
