package dev.unpick.backup;

import static java.util.Objects.requireNonNull;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.storage.Checkpoint;
import dev.unpick.storage.CheckpointIncrement;
import dev.unpick.storage.file.Folders;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a snapshot of one group, and uploads what its last base lacks: everything, if that is
 * damaged.
 */
final class BaseUpload implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(BaseUpload.class);

  /** Known as soon as the snapshot is taken, so that the log can follow from there meanwhile. */
  final CompletableFuture<LedGroup.Point> taken = new CompletableFuture<>();

  /** Cancelling it ends the upload after the file that is under way. */
  final CompletableFuture<Base> done = new CompletableFuture<>();

  final Progress before;

  private final Incarnation target;
  private final LedGroup group;
  private final boolean beginsChain;
  private final Path folder;

  BaseUpload(
      Incarnation target, LedGroup group, Progress before, boolean beginsChain, Path scratch) {
    this.target = target;
    this.group = group;
    this.before = before;
    this.beginsChain = beginsChain;
    folder = scratch.resolve(Folders.uniqueName(""));
  }

  @Override
  public void run() {
    try {
      done.complete(upload());
    } catch (RuntimeException e) {
      done.completeExceptionally(e);
    } finally {
      Folders.delete(folder);
    }
  }

  private Base upload() {
    throwIfCancelled();
    List<Base.Id> bases = target.bases(group.number());
    Base earlier =
        bases.isEmpty() ? null : fetchEarlier(bases.getLast(), folder.resolve("earlier"));
    if (earlier != null && isCurrent(earlier.id())) {
      return earlier;
    }
    LedGroup.Snapshot snapshot = group.snapshot(folder.resolve("own"));
    taken.complete(snapshot.last());
    long time = snapshot.last().time().micros();
    var id = new Base.Id(group.number(), time, beginsChain ? time : before.chain());
    CheckpointIncrement increment =
        earlier == null
            ? CheckpointIncrement.make(snapshot.checkpoint(), null, 0)
            : CheckpointIncrement.make(
                snapshot.checkpoint(), folder.resolve("earlier"), earlier.checkpoint().joint());
    var keys = new TreeMap<String, String>();
    for (Checkpoint.File file : increment.files()) {
      throwIfCancelled();
      String known = earlier == null ? null : earlier.keys().get(file.name());
      Path local = snapshot.checkpoint().directory().resolve(file.name());
      keys.put(file.name(), known != null ? known : target.putStoreFile(id, local));
    }
    throwIfCancelled();
    if (beginsChain) {
      // Even if no time is lost, a window ends with its chain, since only one is audited.
      long end = before.through() > 0 ? before.through() : storedThrough();
      target.addGap(end, Math.max(time, end + 1));
    }
    if (earlier == null && !bases.isEmpty()) {
      damagedSince(bases.getLast()).ifPresent(since -> target.addGap(since - 1, time));
    }
    var base = new Base(id, increment, keys);
    target.putBase(base);
    return base;
  }

  /** The store may have been another, or have answered falsely, when this upload began. */
  private long storedThrough() {
    long head = target.progress().getOrDefault(group.number(), before).through();
    return target.bases(group.number()).stream().mapToLong(Base.Id::time).reduce(head, Math::max);
  }

  private boolean isCurrent(Base.Id base) {
    return !beginsChain
        && base.chain() == before.chain()
        && base.time() >= before.last().time().micros();
  }

  /** One that is damaged is done without, or it would spoil every later one. */
  private @Nullable Base fetchEarlier(Base.Id last, Path manifestFolder) {
    try {
      Base base = target.base(last);
      Checkpoint.File manifest = base.checkpoint().manifest();
      Cut.download(
          Folders.create(manifestFolder).resolve(manifest.name()),
          out -> target.copyStoreFile(base, manifest, out));
      new Scrub(target, before.checked(), before.through()).check(base);
      return base;
    } catch (BackupException e) {
      if (e.isPassing()) {
        throw e;
      }
      LOG.warn("{}. Its group is uploaded anew, but earlier times may be lost", e.getMessage());
      return null;
    }
  }

  /**
   * When a base's oldest bad file was first needed. It reads again, since one answer may be false.
   */
  private OptionalLong damagedSince(Base.Id id) {
    long since = id.time();
    try {
      Base base = target.base(id);
      var oldestFirst = new TreeMap<String, Checkpoint.File>();
      base.checkpoint()
          .files()
          .forEach(it -> oldestFirst.put(requireNonNull(base.keys().get(it.name())), it));
      for (var file : oldestFirst.entrySet()) {
        since = Incarnation.firstNeeded(file.getKey());
        target.copyStoreFile(base, file.getValue(), OutputStream.nullOutputStream());
      }
      return OptionalLong.empty();
    } catch (BackupException e) {
      if (e.isPassing()) {
        throw e;
      }
      return OptionalLong.of(since);
    }
  }

  private void throwIfCancelled() {
    if (done.isCancelled()) {
      throw new CancellationException();
    }
  }
}
