package dev.unpick.lab.bench;

import dev.unpick.terminal.CommandFailure;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;

/** The kernel's copies of files. */
final class FileCache {
  private FileCache() {}

  /** Has it forget all that are in a folder. GNU dd does that for one file. */
  static void evict(Path folder) throws IOException, InterruptedException {
    for (File file : FileUtils.listFiles(folder.toFile(), null, true)) {
      var forget =
          new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none");
      // A running node may have deleted it since.
      if (forget.start().waitFor() != 0 && file.exists()) {
        throw new CommandFailure("This scenario needs GNU dd, to empty the file cache.");
      }
    }
  }
}
