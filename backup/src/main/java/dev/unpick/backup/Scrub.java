package dev.unpick.backup;

import static java.io.OutputStream.nullOutputStream;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.model.Hashes;
import dev.unpick.storage.Checkpoint;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Reads back the objects on which later times go on resting. Each has its own moment of the day, so
 * the reading is spread out, and a new leader needs to know only when the last scrub was.
 */
record Scrub(Incarnation source, long afterMicros, long throughMicros) {
  private static final long CYCLE_MICROS = TimeUnit.DAYS.toMicros(1);

  /** Throws a {@link BackupException} if any file is missing, or one that is due is damaged. */
  void check(Base base) {
    Set<String> present = Set.copyOf(source.storeFiles(base.id().group()));
    for (Checkpoint.File file : base.checkpoint().files()) {
      if (isDue(file.name()) || !present.contains(base.keys().get(file.name()))) {
        source.copyStoreFile(base, file, nullOutputStream());
      }
    }
  }

  boolean isDue(String name) {
    long moment = Math.floorMod(Hashes.of(0, name), CYCLE_MICROS);
    return (throughMicros + moment) / CYCLE_MICROS > (afterMicros + moment) / CYCLE_MICROS;
  }
}
