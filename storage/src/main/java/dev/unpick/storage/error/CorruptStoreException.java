package dev.unpick.storage.error;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A stored file is missing, torn or altered. The replica has to be rebuilt from its peers. */
public final class CorruptStoreException extends StoreException {
  private static final long serialVersionUID = 1;

  public CorruptStoreException(Path path, String finding) {
    this(path, finding, null);
  }

  public CorruptStoreException(Path path, String finding, @Nullable Throwable cause) {
    super(path + " is corrupt: " + finding, cause);
  }
}
