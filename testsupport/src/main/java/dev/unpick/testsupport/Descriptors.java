package dev.unpick.testsupport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** What this process has open. Linux only. */
public final class Descriptors {
  private Descriptors() {}

  /** A file is listed once for each of its descriptors. */
  public static List<String> under(Path folder) throws IOException {
    var names = new ArrayList<String>();
    try (var all = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : all) {
        try {
          Path file = Files.readSymbolicLink(descriptor);
          if (file.startsWith(folder.toRealPath())) {
            names.add(file.toString());
          }
        } catch (NoSuchFileException _) {
          // Another thread has closed it.
        }
      }
    }
    return names;
  }
}
