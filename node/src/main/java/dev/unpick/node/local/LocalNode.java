package dev.unpick.node.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.replica.StopLimits;
import dev.unpick.node.replica.Waiting;
import dev.unpick.replication.link.Links;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's process on this machine, whichever program started it. Its pid is in {@code
 * run/NAME.pid} and its output in {@code logs/NAME.log}, beside the cluster file.
 */
public final class LocalNode {
  /** That of the nodes which this build starts. */
  public static final String LINK_VERSION = Links.VERSION;

  private static final Duration EXIT_PATIENCE = Duration.ofSeconds(30);
  private static final Duration PORT_PATIENCE = Duration.ofSeconds(2);
  private static final long LOG_BYTES_KEPT_AT_START = 64L << 20;
  private static final int LOG_TAIL_BYTES = 1500;

  private final Cluster cluster;
  private final NodeSpec spec;
  private final Path pidFile;
  private final Path log;
  private volatile @Nullable Process child;
  private volatile long logStart;

  LocalNode(Cluster cluster, NodeSpec spec) {
    this.cluster = cluster;
    this.spec = spec;
    pidFile = cluster.file().resolveSibling("run").resolve(spec.name() + ".pid");
    log = cluster.file().resolveSibling("logs").resolve(spec.name() + ".log");
  }

  public NodeSpec spec() {
    return spec;
  }

  public String name() {
    return spec.name();
  }

  public Path log() {
    return log;
  }

  /** Its process, if it is running or paused. */
  public Optional<ProcessHandle> process() {
    Process own = child;
    if (own != null && own.isAlive()) {
      return Optional.of(own.toHandle());
    }
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pidFile, ISO_8859_1).strip()))
          .filter(
              process ->
                  NodeCommandLine.runs(process.info().commandLine().orElse(""), cluster, spec));
    } catch (NoSuchFileException | NumberFormatException none) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean isRunning() {
    return process().isPresent();
  }

  /**
   * Whether a node that {@link #start} did not start, such as a service manager's, has its data.
   */
  public boolean isRunByAnother() {
    if (isRunning()) {
      return false;
    }
    try (var lock = FileChannel.open(spec.data().resolve("replicas.lock"))) {
      return lock.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether it answers, and every group that it hosts has a leader. */
  public boolean isReady() {
    return HealthProbe.isReady(cluster, spec);
  }

  /** Starts the process unless it is running, and does not wait for it. */
  public void start() {
    start(_ -> {});
  }

  /** Likewise, after letting the caller change the command or its environment. */
  public synchronized void start(Consumer<ProcessBuilder> adjustment) {
    if (isRunning()) {
      return;
    }
    requireFreePorts();
    try {
      Files.createDirectories(pidFile.getParent());
      prepareLog();
      var builder =
          new ProcessBuilder(NodeCommandLine.of(cluster, spec))
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(log.toFile()));
      // Otherwise the C library keeps eight arenas for each core, and memory in each.
      builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
      adjustment.accept(builder);
      Process started = builder.start();
      child = started;
      started.getOutputStream().close();
      Files.writeString(pidFile, started.pid() + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Asks it to hand over its leaderships and exit, and kills it if it does not. */
  public synchronized void stop() {
    process().ifPresent(ProcessHandle::destroy);
    Waiting.until(() -> !isRunning(), StopLimits.KILL);
    kill();
  }

  /** Ends it as a crash would, and returns once it is gone. */
  public synchronized void kill() {
    process().ifPresent(ProcessHandle::destroyForcibly);
    if (!Waiting.until(() -> !isRunning(), EXIT_PATIENCE)) {
      throw new LocalFailure(name() + " was killed, but has not exited. Is its disk stuck?");
    }
    try {
      Files.deleteIfExists(pidFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops it cleanly and starts it again, without waiting until it is ready. */
  public synchronized void restart() {
    stop();
    start();
  }

  /** Freezes the process, with its sockets open. */
  public void pause() {
    signal("STOP");
  }

  public void resume() {
    signal("CONT");
  }

  /** Waits until it is ready. If it exits or the time passes, throws with the end of its log. */
  public void awaitReady(Duration patience) {
    awaitReady(patience, () -> {});
  }

  /** Likewise, running a check that may throw each time that it is not ready. */
  public void awaitReady(Duration patience, Runnable check) {
    BooleanSupplier ready =
        () -> {
          if (isReadyOrThrow()) {
            return true;
          }
          check.run();
          return false;
        };
    if (!Waiting.until(ready, patience)) {
      throw failure("is not ready after " + patience.toSeconds() + " s");
    }
  }

  boolean isReadyOrThrow() {
    if (!isRunning()) {
      throw failure("has exited");
    }
    return isReady();
  }

  LocalFailure failure(String what) {
    return new LocalFailure("%s %s. The end of %s:%n%s".formatted(name(), what, log, logTail()));
  }

  private String logTail() {
    try (var file = new RandomAccessFile(log.toFile(), "r")) {
      long from =
          Math.clamp(
              file.length() - LOG_TAIL_BYTES, Math.min(logStart, file.length()), file.length());
      byte[] tail = new byte[(int) Math.min(LOG_TAIL_BYTES, file.length() - from)];
      file.seek(from);
      file.readFully(tail);
      return new String(tail, StandardCharsets.UTF_8).strip();
    } catch (IOException e) {
      return "(it cannot be read: " + e.getMessage() + ")";
    }
  }

  private void prepareLog() throws IOException {
    Files.createDirectories(log.getParent());
    if (log.toFile().length() > LOG_BYTES_KEPT_AT_START) {
      Files.move(log, Path.of(log + ".old"), StandardCopyOption.REPLACE_EXISTING);
    }
    logStart = log.toFile().length();
  }

  /** Without this, another program's answer on the port could pass for this node's health. */
  private void requireFreePorts() {
    for (int port : List.of(spec.port(), spec.peerPort())) {
      // A process that was just killed closes its sockets a moment after it is seen to be gone.
      if (!Waiting.until(() -> canBind(port), PORT_PATIENCE)) {
        throw new LocalFailure(
            "%s cannot listen on %s port %d. Another program is using it: stop that, or change the port in %s"
                .formatted(name(), spec.listen(), port, cluster.file()));
      }
    }
  }

  private boolean canBind(int port) {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(spec.listen(), port));
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }

  private void signal(String signal) {
    Optional<ProcessHandle> process = process();
    if (process.isEmpty()) {
      return;
    }
    try {
      // The shell's own kill: the program of that name is not installed everywhere.
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.get().pid())
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
