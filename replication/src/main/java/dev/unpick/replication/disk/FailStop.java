package dev.unpick.replication.disk;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Refuses every write after one that failed. Nobody knows how much of that one is on disk, and a
 * later sync would report success without writing it. Only reopening sorts that out.
 */
final class FailStop {
  interface Write {
    void run() throws IOException;
  }

  private @Nullable Throwable failure;

  void run(Write write) throws IOException {
    if (failure != null) {
      throw new IOException("An earlier write failed: " + failure.getMessage(), failure);
    }
    try {
      write.run();
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
      throw e;
    }
  }
}
