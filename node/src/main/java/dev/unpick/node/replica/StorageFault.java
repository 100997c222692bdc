package dev.unpick.node.replica;

import dev.unpick.replication.CorruptionException;
import dev.unpick.storage.error.CorruptStoreException;
import java.util.Objects;
import java.util.stream.Stream;

/** What an error says about a replica's files. */
final class StorageFault {
  private StorageFault() {}

  /** Opening the same files again cannot help. */
  static boolean isDamage(Throwable error) {
    return causes(error)
        .anyMatch(
            it ->
                it instanceof CorruptionException
                    || (it instanceof CorruptStoreException corrupt && corrupt.needsRebuilding()));
  }

  static boolean isRot(Throwable error) {
    return causes(error)
        .anyMatch(it -> it instanceof CorruptionException || it instanceof CorruptStoreException);
  }

  /** EIO, of a read or a write. The JDK and RocksDB pass on only the system's words for it. */
  static boolean isDeviceError(Throwable error) {
    return causes(error)
        .anyMatch(
            it -> String.valueOf(it.getMessage()).matches("(?s).*(Input/output|I/O) error.*"));
  }

  private static Stream<Throwable> causes(Throwable error) {
    return Stream.iterate(error, Objects::nonNull, Throwable::getCause);
  }
}
