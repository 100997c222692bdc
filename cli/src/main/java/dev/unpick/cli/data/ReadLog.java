package dev.unpick.cli.data;

import dev.unpick.cli.access.StateFolder;
import dev.unpick.client.Request;
import dev.unpick.client.wire.Batches;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Receipt;
import dev.unpick.node.auth.Tokens;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * A client's session, kept between commands: the receipts of what one principal has read from one
 * cluster. Each is a file of its own, so commands that run at the same time need no lock.
 */
final class ReadLog {
  /** The cluster's clock judges a receipt's age, and may be ahead of this one. */
  private static final Duration LIFETIME = Limits.RECEIPT_LIFETIME.minusHours(1);

  /** Leaves room in a request for the write itself. */
  private static final int MAX_BYTES = Batches.MAX_BYTES / 2;

  /**
   * An expired read is still cited, so that a write is refused and not saved without it. Only
   * another run of a job, which has never seen it, leaves it out.
   */
  private static final Duration KEPT = Duration.ofDays(30);

  private static final String REFUSED = "_refused";

  /** A stale answer whose write has been refused too, perhaps for another such answer. */
  private static final String RETRIED = "_retried" + REFUSED;

  private final Path folder;
  private final String prefix;
  private final Reader reader;

  interface Bundler {
    String bundle(List<String> receipts) throws IOException;
  }

  private record Entry(Path file, long millis) {
    String name() {
      return file.toFile().getName();
    }

    /** Those of release 0.5.0 do not. */
    boolean namesItsSource() {
      return name().contains("@");
    }

    boolean isRefused() {
      return name().endsWith(REFUSED);
    }

    boolean isRetried() {
      return name().endsWith(RETRIED);
    }

    boolean isReplacedBy(String ofSource) {
      return name().startsWith(ofSource)
          && (isRefused() || isExpired() || file.toFile().length() == 0);
    }

    boolean isExpired() {
      return millis < Instant.now().minus(LIFETIME).toEpochMilli();
    }
  }

  ReadLog(Path folder, String token, Reader reader) {
    this.reader = reader;
    this.folder = folder;
    prefix = StateFolder.name(Tokens.claimant(token)) + "_";
  }

  static ReadLog of(String token) {
    return new ReadLog(StateFolder.of("reads"), token, Reader.current());
  }

  /**
   * The source is what was read. Its earlier reads stay, unless they have expired or a refusal has
   * named them.
   */
  void remember(Object source, String receipt) throws IOException {
    String name = prefix + StateFolder.name(source) + tag() + StateFolder.name(receipt);
    try {
      StateFolder.write(folder, name, receipt);
    } catch (IOException e) {
      var _ = folder.resolve(name).toFile().createNewFile(); // A full disk may still take that.
      throw e;
    }
    madeAgain(source);
    if (source instanceof Request.Get get) {
      madeAgain(get.row());
    }
  }

  private void madeAgain(Object source) throws IOException {
    String ofSource = prefix + StateFolder.name(source);
    for (Entry entry : current()) {
      if (entry.isReplacedBy(ofSource) || (entry.isRefused() && !entry.namesItsSource())) {
        Files.deleteIfExists(entry.file());
      }
    }
  }

  private String tag() {
    return "@" + reader.name() + "@";
  }

  /** Each of these stays cited until its source is read again. */
  void refused(List<String> stale) throws IOException {
    var entries = new ArrayList<Entry>();
    for (Entry entry : current()) {
      try {
        if (!entry.isRefused() && stale.contains(Files.readString(entry.file()))) {
          entries.add(entry);
        }
      } catch (NoSuchFileException _) {
        // Another command has just marked it.
      }
    }
    mark(entries, REFUSED);
  }

  void cannotRepeat(Object write) throws IOException {
    String ofWrite = prefix + StateFolder.name(write);
    mark(current().stream().filter(it -> it.isReplacedBy(ofWrite)).toList(), RETRIED);
  }

  /** A write has been saved with all that {@link #recall} gave it. */
  void accepted(Object write) throws IOException {
    String ofWrite = prefix + StateFolder.name(write);
    for (Entry entry : current()) {
      if (entry.isReplacedBy(ofWrite)) {
        Files.deleteIfExists(entry.file());
      }
    }
    mark(current().stream().filter(it -> !it.isRetried()).toList(), "");
  }

  private void mark(List<Entry> entries, String suffix) throws IOException {
    for (Entry entry : entries) {
      String name = entry.name().replace(RETRIED, "").replace(REFUSED, "") + suffix;
      if (!name.equals(entry.name())) {
        try {
          Files.move(entry.file(), folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        } catch (NoSuchFileException _) {
          // Another command has just marked it.
        }
      }
    }
  }

  /**
   * Receipts for all the reads, oldest first. Until they fit in a request, the older ones are
   * replaced by what the bundler gives for them. A write does not rest on its own stale answers,
   * which it asks for again.
   */
  List<String> recall(Object write, int most, Bundler bundler) throws IOException {
    String ofWrite = prefix + StateFolder.name(write);
    while (true) {
      List<Entry> entries = current();
      if (entries.removeIf(it -> it.isReplacedBy(ofWrite))) {
        entries.removeIf(Entry::isRetried);
      }
      var receipts = new ArrayList<String>();
      long bytes = 0;
      try {
        for (Entry entry : entries) {
          bytes += Files.size(entry.file());
          if (receipts.size() == Limits.RECEIPTS || (bytes > MAX_BYTES && !receipts.isEmpty())) {
            break;
          }
          receipts.add(Files.readString(entry.file()));
        }
      } catch (NoSuchFileException _) {
        continue; // Another command has just moved or bundled it.
      }
      List<Entry> taken = entries.subList(0, receipts.size());
      // A full disk or a power cut leaves a file empty, and its read is then lost.
      receipts.replaceAll(receipt -> receipt.isEmpty() ? Receipt.UNVERIFIABLE : receipt);
      if (taken.size() == entries.size() && receipts.size() <= Math.max(1, most)) {
        return receipts;
      }
      String bundle = bundler.bundle(receipts);
      remember(bundle, bundle);
      for (Entry entry : taken) {
        Files.deleteIfExists(entry.file());
      }
    }
  }

  /** Throws if reads cannot be noted, since some may then be missing. */
  void requireWritable() throws IOException {
    StateFolder.write(folder, ".writable", "yes");
  }

  void forget() throws IOException {
    for (Entry entry : current()) {
      Files.deleteIfExists(entry.file());
    }
  }

  /** This principal's entries, oldest first. Anybody's that are too old are deleted on the way. */
  private List<Entry> current() throws IOException {
    long oldest = Instant.now().minus(KEPT).toEpochMilli();
    var own = new ArrayList<Entry>();
    for (String name : names()) {
      File file = folder.resolve(name).toFile();
      long millis = file.lastModified();
      if (millis != 0 && millis < oldest) {
        Files.deleteIfExists(file.toPath());
      } else if (name.startsWith(prefix)) {
        // One that has just been moved stays listed, so that whoever opens it starts again.
        own.add(new Entry(file.toPath(), millis == 0 ? Long.MAX_VALUE : millis));
      }
    }
    own.removeIf(
        it ->
            it.isExpired()
                && !(reader.equals(Reader.PERSON)
                    ? it.namesItsSource()
                    : it.name().contains(tag())));
    own.sort(Comparator.comparingLong(Entry::millis));
    return own;
  }

  /** A listing can miss a file that another command moves meanwhile. */
  private Set<String> names() {
    Set<String> last;
    Set<String> names = list();
    do {
      last = names;
      names = list();
    } while (!names.containsAll(last));
    return names;
  }

  private Set<String> list() {
    String[] names = folder.toFile().list();
    return names == null ? Set.of() : Set.copyOf(List.of(names));
  }
}
