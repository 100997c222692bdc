package dev.unpick.storage.error;

import java.nio.file.Path;

/** The disk is full. Close the store, and open it again once there is room. */
public final class DiskFullException extends StoreException {
  private static final long serialVersionUID = 1;

  public DiskFullException(Path path, Throwable cause) {
    super("The disk that holds " + path + " is full", cause);
  }

  /** Java exposes no error number, only its text. */
  public static boolean isMeantBy(Exception failure) {
    String reason = String.valueOf(failure.getMessage());
    return reason.contains("No space left on device") || reason.contains("quota exceeded");
  }
}
