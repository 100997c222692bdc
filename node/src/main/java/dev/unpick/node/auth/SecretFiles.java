package dev.unpick.node.auth;

import static java.util.Objects.requireNonNull;

import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;

/**
 * Writes files that a crash leaves whole or untouched. Whoever writes one, it keeps its owner,
 * group and mode, so that its node can still read it. A new one is private to its folder's owner.
 */
public final class SecretFiles {
  private SecretFiles() {}

  static void replace(Path file, String text) throws IOException {
    Files.move(draft(file, text), file, StandardCopyOption.ATOMIC_MOVE);
    syncName(file);
  }

  /** Fails if the file exists, also when another process has only just made it. */
  public static void create(Path file, String text) throws IOException {
    Path draft = draft(file, text);
    try {
      Files.createLink(file, draft);
    } finally {
      Files.delete(draft);
    }
    syncName(file);
  }

  /** Or a power cut could bring a retired key back. */
  private static void syncName(Path file) throws IOException {
    Durable.sync(requireNonNull(file.getParent()));
  }

  private static Path draft(Path file, String text) throws IOException {
    // A temporary file is private from its first byte.
    Path folder = Files.createDirectories(requireNonNull(file.getParent()));
    Path draft = Files.createTempFile(folder, ".", ".tmp");
    try {
      Files.writeString(draft, text);
      if (Files.exists(file)) {
        copyAccess(file, draft);
      } else if (System.getProperty("user.name").equals("root")) {
        Files.setOwner(draft, Files.getOwner(folder));
      }
      Durable.sync(draft);
      return draft;
    } catch (IOException e) {
      Files.delete(draft);
      throw e;
    }
  }

  private static void copyAccess(Path from, Path to) throws IOException {
    PosixFileAttributes old = Files.readAttributes(from, PosixFileAttributes.class);
    var view = Files.getFileAttributeView(to, PosixFileAttributeView.class);
    try {
      view.setGroup(old.group());
      view.setOwner(old.owner());
    } catch (IOException e) {
      throw new IOException(
          "%s was not changed, since it would no longer belong to %s:%s. Run this as root, or as its owner"
              .formatted(from, old.owner(), old.group()),
          e);
    }
    view.setPermissions(old.permissions());
  }
}
