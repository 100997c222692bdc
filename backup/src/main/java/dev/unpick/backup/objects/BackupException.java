package dev.unpick.backup.objects;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A backup cannot be reached, or does not hold what is asked for. The message is for operators. */
public final class BackupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BackupException(String message) {
    super(message);
  }

  public BackupException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Whether the store failed to answer, as opposed to lacking something or holding it damaged. */
  public boolean isPassing() {
    return getCause() != null;
  }

  /** Empty if what is read is missing or damaged. A store that does not answer still throws. */
  public static <T> Optional<T> ifSound(Supplier<T> read) {
    return ifSound(read, _ -> {});
  }

  /** The same, and it tells why the result is empty. */
  public static <T> Optional<T> ifSound(Supplier<T> read, Consumer<BackupException> otherwise) {
    try {
      return Optional.of(read.get());
    } catch (BackupException e) {
      if (e.isPassing()) {
        throw e;
      }
      otherwise.accept(e);
      return Optional.empty();
    }
  }

  public static BackupException missing(String key) {
    return new BackupException("The backup is incomplete: it lacks " + key);
  }

  public static BackupException damaged(String key) {
    return new BackupException("The backup is damaged: " + key + " fails its checksum");
  }
}
