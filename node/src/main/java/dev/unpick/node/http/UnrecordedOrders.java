package dev.unpick.node.http;

import dev.unpick.client.RefusedException;
import dev.unpick.model.Json;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Problem;
import dev.unpick.replication.disk.Durable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The orders that this node took while the coordinator was halted: a file each, until it is back.
 */
final class UnrecordedOrders {
  private static final Logger LOG = LoggerFactory.getLogger(UnrecordedOrders.class);

  private static final int MAX_ORDERS = 1024;
  private static final String SUFFIX = ".json";
  private static final Executor SOON =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Thread::startVirtualThread);

  private final Path folder;
  private final Predicate<AuditCommand.Note> record;
  private boolean trying;
  private volatile boolean closed;

  /** The last argument may block, and says whether the coordinator has the note. */
  UnrecordedOrders(Path data, Predicate<AuditCommand.Note> record) {
    folder = data.resolve("unrecorded-orders");
    this.record = record;
    tryLater();
  }

  /** Returns once the note is on disk. */
  synchronized void add(AuditCommand.Note note, Instant now) {
    if (files().size() >= MAX_ORDERS) {
      throw new RefusedException(Problem.OVERLOADED, "Too many orders wait for the coordinator");
    }
    try {
      Durable.createDirectories(folder);
      Path draft = Files.writeString(folder.resolve("draft"), Json.write(note));
      Durable.sync(draft);
      String name = now.toEpochMilli() + "-" + UUID.randomUUID() + SUFFIX;
      Files.move(draft, folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
      Durable.sync(folder);
    } catch (IOException e) {
      throw new RefusedException(
          Problem.UNAVAILABLE, "This node cannot save the order for the audit trail: " + e);
    }
    tryLater();
  }

  void close() {
    closed = true;
  }

  private synchronized void tryLater() {
    if (!trying && !closed && !files().isEmpty()) {
      trying = true;
      SOON.execute(this::recordAll);
    }
  }

  private void recordAll() {
    for (Path file : files()) {
      try {
        if (closed || !record.test(Json.read(Files.readString(file), AuditCommand.Note.class))) {
          break;
        }
        Files.delete(file);
      } catch (IOException | RuntimeException e) {
        LOG.warn("The order in {} could not be recorded: {}", file, e.toString());
      }
    }
    synchronized (this) {
      trying = false;
      tryLater();
    }
  }

  private List<Path> files() {
    File[] files = folder.toFile().listFiles((_, name) -> name.endsWith(SUFFIX));
    return Arrays.stream(Objects.requireNonNullElse(files, new File[0]))
        .map(File::toPath)
        .sorted()
        .toList();
  }
}
