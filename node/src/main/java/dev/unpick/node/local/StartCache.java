package dev.unpick.node.local;

import dev.unpick.node.replica.Waiting;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The JVM's ahead-of-time cache for nodes: their classes, loaded and linked, and the profiles of a
 * {@link Rehearsal}. It is made once for each build and JDK. A node runs without it, only slower.
 */
public final class StartCache {
  /** Set by the launcher, which also uses the cache itself: a file in a folder of its own. */
  private static final String FILE_PROPERTY = "unpick.cache";

  /** Who waits for the cache. */
  enum Occasion {
    /** A node that is down, which had better start without. */
    START(3),
    /**
     * An upgrade, while the nodes serve. Its rehearsal gets only the cores that they leave, and
     * writes would wait for a start without the cache. So an earlier failure does not count either.
     */
    SWITCH(20);

    final int patienceMinutes;

    Occasion(int patienceMinutes) {
      this.patienceMinutes = patienceMinutes;
    }
  }

  private StartCache() {}

  static List<String> flags() {
    return file()
        .filter(Files::exists)
        .map(file -> List.of("-XX:AOTCache=" + file))
        .orElse(List.of());
  }

  /** Makes the cache unless that has been done, or has been tried and has failed. */
  public static synchronized void prepare(Consumer<String> progress) {
    file().ifPresent(file -> prepare(file, Occasion.START, StartCache::commandToMake, progress));
  }

  /** Makes the cache of a build that nodes are about to switch to, unless that has been done. */
  public static synchronized void prepareForSwitch(Consumer<String> progress) {
    file().ifPresent(file -> prepare(file, Occasion.SWITCH, StartCache::commandToMake, progress));
  }

  static void prepare(
      Path file, Occasion occasion, Function<Path, List<String>> maker, Consumer<String> progress) {
    Path folder = Objects.requireNonNull(file.getParent());
    Path failed = Path.of(file + ".failed");
    try (var lock =
            FileChannel.open(
                Files.createDirectories(folder).resolve("lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        var _ = lock.lock()) {
      if (!Files.exists(file) && (occasion == Occasion.SWITCH || !Files.exists(failed))) {
        removeEarlier(folder);
        if (!rehearse(file, occasion, maker, progress)) {
          Files.createFile(failed);
        }
      }
    } catch (IOException e) {
      progress.accept("starting without a cache, since " + folder + " cannot be written");
    }
  }

  static List<String> commandToMake(Path draft) {
    var command = new ArrayList<>(List.of(NodeCommandLine.java()));
    command.addAll(NodeCommandLine.commonFlags());
    command.addAll(
        List.of(
            "-Xmx1g",
            "-XX:+UseG1GC",
            // The JVM would run cached machine code without checking that the processor can.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:-AOTAdapterCaching",
            "-XX:-AOTStubCaching",
            "-XX:AOTCacheOutput=" + draft,
            "-cp",
            NodeCommandLine.classPath(),
            Rehearsal.class.getName()));
    return command;
  }

  private static boolean rehearse(
      Path file, Occasion occasion, Function<Path, List<String>> maker, Consumer<String> progress)
      throws IOException {
    Path draft = Path.of(file + ".draft");
    Process process =
        new ProcessBuilder(maker.apply(draft))
            .directory(file.resolveSibling(".").toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.to(file.resolveSibling("rehearsal.log").toFile()))
            .start();
    try {
      BooleanSupplier ended =
          () -> {
            progress.accept("preparing for quick starts, once for each build");
            return !process.isAlive();
          };
      if (!Waiting.until(ended, Duration.ofMinutes(occasion.patienceMinutes))
          || process.exitValue() != 0
          || !Files.exists(draft)) {
        return false;
      }
      Durable.sync(draft);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      return true;
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }

  private static void removeEarlier(Path folder) throws IOException {
    try (var earlier = Files.newDirectoryStream(folder, "*.aot*")) {
      for (Path file : earlier) {
        Files.delete(file);
      }
    }
  }

  private static Optional<Path> file() {
    return Optional.ofNullable(System.getProperty(FILE_PROPERTY))
        .map(Path::of)
        .map(Path::toAbsolutePath);
  }
}
