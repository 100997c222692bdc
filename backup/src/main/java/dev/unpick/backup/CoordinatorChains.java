package dev.unpick.backup;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.model.Catalog;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.CommitTime;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Store;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import dev.unpick.storage.file.Folders;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads all that one incarnation soundly has of its coordinator after a time. A coordinator that
 * goes back begins another {@linkplain Progress#chain chain}, which lacks the last orders of the
 * one before. So each chain is replayed to its own end, or as far as damage lets it.
 */
public final class CoordinatorChains {
  /**
   * What is left of one chain.
   *
   * @param store its last state that could be built
   * @param scraps what the sound batches beyond some damage have put, and nothing else
   * @param trouble null unless the chain may have gone further than the store
   */
  public record End(Store store, Store scraps, @Nullable String trouble) {}

  private static final int CHUNKS_AT_ONCE = 8;

  private final Incarnation source;
  private final long after;
  private final List<Base.Id> bases;
  private final List<Progress> heads;

  private CoordinatorChains(Incarnation source, long after) {
    this.source = source;
    this.after = after;
    heads =
        source.heads().read().stream()
            .flatMap(head -> head.groups().stream())
            .filter(it -> it.group() == Catalog.COORDINATOR)
            .toList();
    bases = source.bases(Catalog.COORDINATOR);
  }

  /**
   * Shows each chain that goes on after a commit time, oldest first.
   *
   * @param folder holds each store while it is shown
   */
  public static void read(Incarnation source, long after, Path folder, Consumer<End> reader) {
    var all = new CoordinatorChains(source, after);
    var ids = new TreeSet<>(List.of(0L));
    all.bases.forEach(it -> ids.add(it.chain()));
    all.heads.forEach(it -> ids.add(it.chain()));
    for (long id : ids) {
      try {
        all.new Chain(id).show(folder, reader);
      } finally {
        Folders.delete(folder);
      }
    }
  }

  private final class Chain {
    final long id;
    final List<Base.Id> ownBases;
    final List<LogFile.Located> chunks = new ArrayList<>();

    /** By time, the log files that may or may not have a part of it. */
    final TreeMap<Long, String> unreadable = new TreeMap<>();

    /** The commit time of its last batch that anything tells of. */
    long last;

    /** It has no other batch up to this time. */
    long through;

    volatile @Nullable String damage;
    boolean isSuperseded;

    Chain(long id) {
      this.id = id;
      ownBases = bases.stream().filter(it -> it.chain() == id).toList();
      last = through = ownBases.isEmpty() ? 0 : ownBases.getLast().time();
      heads.forEach(this::note);
    }

    void show(Path folder, Consumer<End> reader) {
      long start = Math.max(after, ownBases.isEmpty() ? 0 : ownBases.getLast().time());
      var _ =
          scan(source.logsFrom(start))
              .anyMatch(log -> isSuperseded && log.time() > through + Lineages.ELECTION_MICROS);
      if (last == 0 || (through <= after && (isSuperseded || unreadable.isEmpty()))) {
        return;
      }
      long base = installLastSoundBase(folder);
      scan(source.logsFrom(base).takeWhile(log -> log.time() < start)).forEachOrdered(_ -> {});
      try (DiskStore store = DiskStore.open(folder, StoreOptions.DEFAULT)) {
        Store scraps = replay(store);
        reader.accept(new End(store, scraps, troubleAt(CommitTime.of(store).micros())));
      }
    }

    /** Each file is passed on once its index has been taken in. */
    private Stream<LogFile> scan(Stream<LogFile> logs) {
      return logs.gather(
              Gatherers.mapConcurrent(
                  Incarnation.REQUESTS,
                  log -> Map.entry(log, BackupException.ifSound(() -> source.indexOf(log)))))
          .map(found -> take(found.getKey(), found.getValue()));
    }

    private LogFile take(LogFile log, Optional<LogFile.Index> index) {
      if (index.isEmpty()) {
        unreadable.put(log.time(), new ObjectKeys(source.name()).of(log));
        return log;
      }
      for (Progress each : index.get().groups()) {
        if (each.group() == Catalog.COORDINATOR) {
          note(each);
          isSuperseded |= each.chain() > id;
        }
      }
      index.get().chunks().stream()
          .filter(it -> it.group() == Catalog.COORDINATOR && it.chain() == id)
          .forEach(it -> chunks.add(new LogFile.Located(log, it)));
      return log;
    }

    private void note(Progress progress) {
      if (progress.chain() == id) {
        last = Math.max(last, progress.last().time().micros());
        through = Math.max(through, progress.through());
      }
    }

    /** Returns its time, or that of the chain's start if there is none. */
    private long installLastSoundBase(Path folder) {
      for (Base.Id base : ownBases.reversed()) {
        var group = new Cut.Group(source, Catalog.COORDINATOR, base.time(), base, List.of());
        if (ifSound(() -> install(group, folder)).isPresent()) {
          return base.time();
        }
        Folders.delete(folder);
      }
      return id;
    }

    private static Path install(Cut.Group group, Path folder) {
      Cut.install(group, folder);
      return folder;
    }

    /** Returns the scraps. */
    private Store replay(Store store) {
      var scraps = new MemoryStore();
      long reached = CommitTime.of(store).micros();
      for (Iterator<List<Batch>> left = soundChunksAfter(reached).iterator(); left.hasNext(); ) {
        for (Batch batch : left.next()) {
          long time = CommitTime.of(batch).micros();
          if (time > reached && !store.apply(batch) && time > after) {
            long previous = scraps.lastBatch();
            var _ =
                scraps.apply(
                    new Batch(previous + 1, previous, batch.puts(), List.of(), List.of(), 0));
          }
          reached = Math.max(reached, time);
        }
      }
      return scraps;
    }

    private Stream<List<Batch>> soundChunksAfter(long time) {
      return chunks.stream()
          .filter(it -> it.chunk().last() > time)
          .sorted(Comparator.comparingLong(it -> it.chunk().after()))
          .gather(
              Gatherers.mapConcurrent(
                  CHUNKS_AT_ONCE,
                  it -> ifSound(() -> Cut.decode(source.batchesOf(it))).orElse(List.of())));
    }

    private @Nullable String troubleAt(long reached) {
      Map.Entry<Long, String> hidden = unreadable.higherEntry(reached < last ? reached : through);
      if (hidden != null) {
        return "The backup is damaged: " + hidden.getValue() + " cannot be read";
      } else if (reached >= last) {
        return null;
      }
      return damage != null
          ? damage
          : "The backup is incomplete: it lacks a part of the coordinator in " + source.name();
    }

    private <T> Optional<T> ifSound(Supplier<T> read) {
      return BackupException.ifSound(read, e -> damage = e.getMessage());
    }
  }
}
