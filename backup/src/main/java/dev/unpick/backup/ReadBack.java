package dev.unpick.backup;

import static java.util.Objects.requireNonNull;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.model.Hashes;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads once a day what only earlier times need: the log, and the files that later bases have
 * dropped. The times that need a damaged object are no longer listed. The {@link Scrub} reads the
 * rest, and the {@link ChainAudit} finds what is missing.
 *
 * <p>An object is due at the time of day when it was made, so nothing has to be remembered. The
 * nodes share the work, and differently each day, since one may be down for long.
 */
public record ReadBack(Incarnation source, int node, int nodes) {
  private static final Logger LOG = LoggerFactory.getLogger(ReadBack.class);
  private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

  /** By this age every group has a later base, at which the times that need a log end. */
  private static final long FIRST_AGE_MICROS = TimeUnit.HOURS.toMicros(2);

  /** A larger log is read a chunk at a time. */
  private static final long WHOLE_BYTES = 8 << 20;

  /** Reads this node's share of what has become due between two times. */
  public void run(long afterMicros, long throughMicros) {
    source
        .hoursWhere(
            start -> isDue(start, start + ObjectKeys.HOUR_MICROS, afterMicros, throughMicros))
        .filter(log -> isDue(log.time(), log.time(), afterMicros, throughMicros))
        .filter(log -> isOwn(log.time() + log.node(), log.time(), throughMicros))
        .forEach(this::check);
    for (int group : source.groupsWithBases()) {
      if (isOwn("group " + group, 0, throughMicros)) {
        List<Base.Id> bases = source.bases(group);
        for (int i = 1; i < bases.size(); i++) {
          if (isDue(bases.get(i).time(), bases.get(i).time(), afterMicros, throughMicros)) {
            checkDropped(bases.get(i - 1), bases.get(i));
          }
        }
      }
    }
  }

  /** Whether anything that was made from one time to another has become due. */
  private static boolean isDue(long madeFrom, long madeTo, long after, long through) {
    return daysOld(madeFrom, through) > daysOld(madeTo, after);
  }

  private static long daysOld(long made, long now) {
    return Math.floorDiv(now - made - FIRST_AGE_MICROS, DAY_MICROS);
  }

  private boolean isOwn(String name, long made, long now) {
    return Math.floorMod(Hashes.of(0, name) + daysOld(made, now), nodes) == node;
  }

  private void check(LogFile log) {
    List<LogFile.Chunk> chunks =
        BackupException.ifSound(() -> source.indexOf(log).chunks()).orElse(List.of());
    if (chunks.isEmpty()
        || (log.indexOffset() <= WHOLE_BYTES && isSound(() -> source.checkChunks(log)))) {
      return;
    }
    for (LogFile.Chunk chunk : chunks) {
      if (isDamaged(() -> source.batchesOf(new LogFile.Located(log, chunk)))) {
        long mended =
            source.bases(chunk.group()).stream()
                .mapToLong(Base.Id::time)
                .filter(time -> time >= chunk.last())
                .findFirst()
                .orElseGet(() -> source.latest().map(it -> it.micros() + 1).orElse(0L));
        unlist(chunk.after(), mended);
      }
    }
  }

  private void checkDropped(Base.Id id, Base.Id next) {
    Base base = BackupException.ifSound(() -> source.base(id)).orElse(null);
    if (base == null) {
      return;
    }
    Set<String> kept =
        BackupException.ifSound(() -> Set.copyOf(source.base(next).keys().values()))
            .orElse(Set.of());
    for (var file : base.checkpoint().files()) {
      String key = requireNonNull(base.keys().get(file.name()));
      if (!kept.contains(key)
          && isDamaged(() -> source.copyStoreFile(base, file, OutputStream.nullOutputStream()))) {
        unlist(Incarnation.firstNeeded(key) - 1, next.time());
      }
    }
  }

  private void unlist(long after, long before) {
    LOG.warn(
        "The backup has a damaged object. It no longer lists the times from {} to {}",
        Window.instant(after),
        Window.instant(before));
    source.addGap(after, before);
  }

  /** One answer of a store may be false. */
  private static boolean isDamaged(Runnable read) {
    return IntStream.range(0, 2).noneMatch(_ -> isSound(read));
  }

  private static boolean isSound(Runnable read) {
    return BackupException.ifSound(
            () -> {
              read.run();
              return true;
            })
        .isPresent();
  }
}
