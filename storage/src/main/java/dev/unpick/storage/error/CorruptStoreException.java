package dev.unpick.storage.error;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A stored file is missing, torn or altered. */
public final class CorruptStoreException extends StoreException {
  private static final long serialVersionUID = 1;

  private final boolean working;

  public CorruptStoreException(Path path, String finding) {
    this(path, finding, null);
  }

  public CorruptStoreException(Path path, String finding, @Nullable Throwable cause) {
    super(path + " is corrupt: " + finding, cause);
    working = false;
  }

  private CorruptStoreException(CorruptStoreException found) {
    super(String.valueOf(found.getMessage()), null);
    working = true;
  }

  /** The same, of a file that no checkpoint has yet. */
  public CorruptStoreException ofWorkingFile() {
    return new CorruptStoreException(this);
  }

  /** If not, the last checkpoint and the log have all that the file had. */
  public boolean needsRebuilding() {
    return !working;
  }
}
