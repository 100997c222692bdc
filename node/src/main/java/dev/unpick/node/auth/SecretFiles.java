package dev.unpick.node.auth;

import static java.util.Objects.requireNonNull;

import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Writes files that only their owner can read, and that a crash leaves whole or untouched. */
final class SecretFiles {
  private SecretFiles() {}

  static void replace(Path file, String text) throws IOException {
    Files.move(draft(file, text), file, StandardCopyOption.ATOMIC_MOVE);
    syncName(file);
  }

  /** Fails if the file exists, also when another process has only just made it. */
  static void create(Path file, String text) throws IOException {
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
    Path draft =
        Files.createTempFile(
            Files.createDirectories(requireNonNull(file.getParent())), ".", ".tmp");
    return Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
  }
}
