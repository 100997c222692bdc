package dev.unpick.cli.data;

import dev.unpick.cli.access.StateFolder;
import dev.unpick.client.wire.Batches;
import dev.unpick.model.Limits;
import dev.unpick.node.auth.Tokens;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * A client's session, kept between commands: the receipts of what one principal has read from one
 * cluster. Each is a file of its own, so commands that run at the same time need no lock.
 */
final class ReadLog {
  /** The cluster's clock judges a receipt's age, and may be ahead of this one. */
  private static final Duration LIFETIME = Limits.RECEIPT_LIFETIME.minusHours(1);

  /** Leaves room in a request for the write itself. */
  private static final int MAX_BYTES = Batches.MAX_BYTES / 2;

  private final Path folder;
  private final String prefix;

  /** The receipts are oldest first. Some older ones may not have fitted. */
  record Recalled(List<String> receipts, int leftOut) {}

  private record Entry(Path file, long millis) {}

  ReadLog(Path folder, String token) {
    this.folder = folder;
    prefix = StateFolder.name(Tokens.claimant(token)) + "_";
  }

  static ReadLog of(String token) {
    return new ReadLog(StateFolder.of("reads"), token);
  }

  /**
   * The sight is what was read, and what it showed. Of equal ones, the first and the latest stay.
   */
  void remember(Object sight, String receipt) throws IOException {
    String first = prefix + StateFolder.name(sight);
    boolean again = current().stream().anyMatch(entry -> entry.file().endsWith(first));
    StateFolder.write(folder, again ? first + "_again" : first, receipt);
  }

  /** The latest that fit in a request. The others never will, and are dropped. */
  Recalled recall(int most) throws IOException {
    var receipts = new ArrayList<String>();
    int leftOut = 0;
    long bytes = 0;
    for (Entry entry : current().reversed()) {
      long size = entry.file().toFile().length();
      if (receipts.size() >= most || bytes + size > MAX_BYTES) {
        Files.deleteIfExists(entry.file());
        leftOut++;
        continue;
      }
      try {
        receipts.add(Files.readString(entry.file()));
        bytes += size;
      } catch (NoSuchFileException _) {
        // Another command has just forgotten it.
      }
    }
    // A power cut can leave a file that was never synced empty.
    receipts.removeIf(String::isEmpty);
    return new Recalled(List.copyOf(receipts.reversed()), leftOut);
  }

  void forget() throws IOException {
    for (Entry entry : current()) {
      Files.deleteIfExists(entry.file());
    }
  }

  /** This principal's entries, oldest first. Anybody's that have expired are deleted on the way. */
  private List<Entry> current() throws IOException {
    long oldest = Instant.now().minus(LIFETIME).toEpochMilli();
    var own = new ArrayList<Entry>();
    for (File file : Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0])) {
      long millis = file.lastModified();
      if (millis < oldest) {
        Files.deleteIfExists(file.toPath());
      } else if (file.getName().startsWith(prefix)) {
        own.add(new Entry(file.toPath(), millis));
      }
    }
    own.sort(Comparator.comparingLong(Entry::millis));
    return own;
  }
}
