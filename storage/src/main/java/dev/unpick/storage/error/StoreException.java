package dev.unpick.storage.error;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A store could not do what it was asked. Its latest checkpoint is unaffected. */
public sealed class StoreException extends RuntimeException
    permits CorruptStoreException, DiskFullException {
  private static final long serialVersionUID = 1;

  public StoreException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  /** The exception for a failed operation on a file or folder. */
  public static StoreException of(Path path, IOException cause) {
    return DiskFullException.isMeantBy(cause)
        ? new DiskFullException(path, cause)
        : new StoreException("Cannot use " + path + ": " + cause, cause);
  }
}
