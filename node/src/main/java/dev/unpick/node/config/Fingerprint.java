package dev.unpick.node.config;

import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** A number that changes with any jar's bytes, settings or declarations, and not with its place. */
public final class Fingerprint {
  private Fingerprint() {}

  public static long of(List<Cluster.Jar> jars) {
    long hash = 0;
    for (Cluster.Jar jar : jars) {
      hash = Hashes.of(hash, Json.write(jar.settings()));
      if (!jar.declarations().equals(Declarations.NONE)) {
        hash = Hashes.of(hash, Json.write(jar.declarations()));
      }
      try {
        for (Path file : filesOf(jar.path())) {
          var crc = new CRC32C();
          crc.update(Files.readAllBytes(file));
          hash = Hashes.of(hash, crc.getValue());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return hash;
  }

  /** The jar itself, or the files of a folder of classes. */
  public static List<Path> filesOf(Path jar) throws IOException {
    try (Stream<Path> paths =
        Files.isDirectory(jar) ? Files.walk(jar, FileVisitOption.FOLLOW_LINKS) : Stream.of(jar)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
