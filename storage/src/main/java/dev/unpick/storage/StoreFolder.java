package dev.unpick.storage;

import dev.unpick.storage.error.StoreException;
import dev.unpick.storage.file.Folders;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A store's folder, locked.
 *
 * <pre>
 * lock
 * checkpoint-N/   the one with the highest number is the store's durable state
 * ID.scratch/     working files and unfinished checkpoints, which no later run reads
 * </pre>
 */
final class StoreFolder implements AutoCloseable {
  private static final String CHECKPOINT = "checkpoint-";
  private static final String SCRATCH = ".scratch";

  /** Closing any channel to a file drops the process's lock on it, so a second is never opened. */
  private static final Set<Path> LOCKED = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel lock;

  private StoreFolder(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  static StoreFolder lock(Path folder) {
    Path path = Folders.get(folder, folder::toRealPath);
    if (LOCKED.add(path)) {
      FileChannel channel = null;
      try {
        channel = tryLock(path.resolve("lock"));
      } finally {
        if (channel == null) {
          LOCKED.remove(path);
        }
      }
      if (channel != null) {
        return new StoreFolder(path, channel);
      }
    }
    throw new StoreException("The store in " + folder + " is in use. Stop its node first.", null);
  }

  /** As {@link #lock}, creating the folder durably if there is none. */
  static StoreFolder create(Path folder) {
    Path existing = folder.toAbsolutePath();
    while (existing != null && !Files.exists(existing)) {
      existing = existing.getParent();
    }
    Path created = Folders.create(folder).toAbsolutePath();
    while (!created.equals(existing) && (created = created.getParent()) != null) {
      Folders.sync(created);
    }
    return lock(folder);
  }

  @Nullable Path latestCheckpoint() {
    List<Path> checkpoints = checkpoints();
    return checkpoints.isEmpty() ? null : checkpoints.getLast();
  }

  /** A name for a working folder, which is not created. */
  Path newScratch() {
    return path.resolve(Folders.uniqueName(SCRATCH));
  }

  /** What earlier runs left behind, provided that this one has made no scratch folder yet. */
  List<Path> leftovers() {
    return Folders.list(path).stream().filter(entry -> entry.toString().endsWith(SCRATCH)).toList();
  }

  /** Makes a scratch folder of durable files the latest checkpoint, in one atomic step. */
  Path commit(Path scratch) {
    Path latest = latestCheckpoint();
    long number = latest == null ? 0 : numberOf(latest);
    Path target = path.resolve(CHECKPOINT + String.format(Locale.ROOT, "%012d", number + 1));
    Folders.sync(scratch);
    Folders.run(target, () -> Files.move(scratch, target, StandardCopyOption.ATOMIC_MOVE));
    Folders.sync(path);
    return target;
  }

  void deleteOlderCheckpoints() {
    checkpoints().reversed().stream().skip(1).forEach(Folders::delete);
  }

  @Override
  public void close() {
    Folders.run(path, lock::close);
    LOCKED.remove(path);
  }

  /** Oldest first. Release 0.3.0 numbered them in the digits of the machine's locale. */
  private List<Path> checkpoints() {
    return Folders.list(path).stream()
        .filter(entry -> Folders.name(entry).matches(CHECKPOINT + "\\p{Nd}{12}"))
        .sorted(Comparator.comparingLong(StoreFolder::numberOf))
        .toList();
  }

  private static long numberOf(Path checkpoint) {
    return Long.parseLong(Folders.name(checkpoint).substring(CHECKPOINT.length()));
  }

  private static @Nullable FileChannel tryLock(Path file) {
    FileChannel channel =
        Folders.get(
            file,
            () -> FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    if (Folders.get(file, () -> channel.tryLock() != null)) {
      return channel;
    }
    Folders.run(file, channel::close);
    return null;
  }
}
