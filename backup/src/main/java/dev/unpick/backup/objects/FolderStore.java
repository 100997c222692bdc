package dev.unpick.backup.objects;

import static java.util.Objects.requireNonNull;

import dev.unpick.storage.error.StoreException;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Objects as files. It never makes the root, which may be a volume that is not mounted. */
record FolderStore(Path root) implements ObjectStore {
  /** Drafts lie apart, so that no listing of the backup's own folders has them. */
  private static final String DRAFTS = ".drafts";

  private static final Duration ABANDONED_AFTER = Duration.ofHours(1);

  @Override
  public void put(String key, byte[] bytes) {
    Path draft = newDraft();
    publish(key, draft, () -> Files.write(draft, bytes));
  }

  @Override
  public void put(String key, Path file) {
    Path draft = newDraft();
    publish(key, draft, () -> Files.copy(file, draft));
  }

  private Path newDraft() {
    return root.resolve(DRAFTS).resolve(Folders.uniqueName(""));
  }

  private void publish(String key, Path draft, Folders.Action write) {
    attempt(
        key,
        () -> {
          Path target = root.resolve(key);
          Path folder = requireNonNull(target.getParent());
          create(root.resolve(DRAFTS));
          create(folder);
          try {
            write.run();
            deleteAbandonedDrafts(Files.getLastModifiedTime(draft).toInstant());
            Folders.sync(draft);
            Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
          } finally {
            Files.deleteIfExists(draft);
          }
          Folders.sync(folder);
          return target;
        });
  }

  /** The time is the file server's, since a node's clock may be ahead of that. */
  private void deleteAbandonedDrafts(Instant now) throws IOException {
    long oldest = now.minus(ABANDONED_AFTER).toEpochMilli();
    for (Path draft : Folders.list(root.resolve(DRAFTS))) {
      if (Files.isRegularFile(draft) && draft.toFile().lastModified() < oldest) {
        Files.deleteIfExists(draft);
      }
    }
  }

  private void create(Path folder) throws IOException {
    if (!folder.equals(root) && !Files.isDirectory(folder)) {
      Path parent = requireNonNull(folder.getParent());
      create(parent);
      Folders.createPrivate(folder);
      Folders.sync(parent);
    }
  }

  @Override
  public boolean exists(String key) {
    return attempt(key, () -> !Files.notExists(root.resolve(key)));
  }

  @Override
  public void copyTo(String key, OutputStream target) {
    attempt(key, () -> Files.copy(root.resolve(key), target));
  }

  @Override
  public byte[] get(String key, long offset, int length) {
    return attempt(
        key,
        () -> {
          try (var file = FileChannel.open(root.resolve(key))) {
            return Channels.newInputStream(file.position(offset)).readNBytes(length);
          }
        });
  }

  @Override
  public List<String> list(String folder) {
    Path path = root.resolve(folder);
    return attempt(
        folder,
        () ->
            Files.notExists(path)
                ? List.of()
                : Folders.list(path).stream()
                    .map(Folders::name)
                    .filter(name -> !name.equals(DRAFTS))
                    .toList());
  }

  @Override
  public void delete(String key) {
    attempt(
        key,
        () -> {
          try {
            return Files.deleteIfExists(root.resolve(key));
          } catch (DirectoryNotEmptyException _) {
            return false; // As in a bucket, a folder stays for a stranger's file.
          }
        });
  }

  private <T> T attempt(String key, Folders.Query<T> query) {
    if (!Files.isDirectory(root)) {
      throw new BackupException("There is no folder " + root);
    }
    try {
      return query.run();
    } catch (NoSuchFileException _) {
      throw BackupException.missing(key);
    } catch (IOException | StoreException e) {
      throw new BackupException("Cannot use " + root.resolve(key) + ": " + e, e);
    }
  }
}
