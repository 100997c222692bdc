package dev.unpick.node.upgrade;

import dev.unpick.model.Hashes;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.zip.ZipFile;

/** Tells the build of Unpick that this process runs from others, wherever each is installed. */
public final class RunningBuild {
  /** From the checksums that Unpick's jars list for their contents. */
  public static final String DIGEST = digestOf(System.getProperty("java.class.path"));

  private RunningBuild() {}

  static String digestOf(String classPath) {
    long sum = 0;
    for (String entry : classPath.split(File.pathSeparator, -1)) {
      Path jar = Path.of(entry);
      if (String.valueOf(jar.getFileName()).startsWith("unpick-") && Files.isRegularFile(jar)) {
        try (var zip = new ZipFile(jar.toFile())) {
          sum += zip.stream().mapToLong(it -> Hashes.of(it.getCrc(), it.getName())).sum();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    return HexFormat.of().toHexDigits(sum);
  }
}
