package dev.unpick.storage.history;

import dev.unpick.model.store.Slicing;
import dev.unpick.storage.file.Background;
import dev.unpick.storage.file.Folders;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The history that is in files, and all the background work on it. Sealing, expiry and linking
 * share one thread, so a checkpoint holds exactly what was handed over before it.
 */
final class Archive {
  final FileSet<Segment> segments;
  final FileSet<IndexRun> runs;

  /** The owning thread's. */
  Lookups lookups;

  final FileReaders others;
  final ColdReads coldReads;

  private final Path folder;
  private volatile long filterBytes;

  private final SegmentSealer sealer;
  private final Background.Lane sealing;

  /** Loads filters and deletes files, so that no file goes while its filter is being read. */
  private final Background.Lane upkeep;

  /** As of the last seal, so that no checkpoint yet to be linked needs anything below it. */
  private volatile long expireBefore;

  Archive(Path folder, HistoryState state, History.Budget budget, Background background) {
    this.folder = folder;
    filterBytes = budget.filterBytes();
    coldReads = new ColdReads(background);
    lookups = new Lookups(new ReadCaches(budget.cacheBytes()), coldReads);
    sealer = new SegmentSealer(folder, background.lane("train", 1));
    sealing = background.lane("seal", 1);
    upkeep = background.lane("upkeep", 1);
    // Closing is quick while the file has a name. Freeing its blocks is what takes long.
    others =
        new FileReaders(
            lookups.caches, coldReads, file -> upkeep.run(() -> Folders.delete(file.path)));
    expireBefore = state.expireBefore();
    segments =
        new FileSet<>(
            state.segments().stream().map(part -> new Segment(folder, part)).toList(),
            MergePolicy.SEGMENTS,
            background.lane("join", MergePolicy.SEGMENTS.threads()),
            inputs -> new Segment(folder, Segment.merge(folder, inputs)),
            inputs -> new Segment(folder, SegmentCloser.close(folder, inputs)),
            () -> {});
    runs =
        new FileSet<>(
            state.runs().stream().map(part -> new IndexRun(folder, part)).toList(),
            MergePolicy.RUNS,
            background.lane("merge", MergePolicy.RUNS.threads()),
            inputs -> new IndexRun(folder, IndexRun.merge(folder, inputs, expireBefore)),
            inputs -> new IndexRun(folder, IndexRun.close(folder, inputs, expireBefore)),
            this::loadFilters);
    if (!segments.files().isEmpty()) {
      sealing.run(() -> sealer.resume(segments.files().getLast()));
    }
    loadFilters();
  }

  /** Called by the owning thread between reads. */
  void resize(History.Budget budget) {
    filterBytes = budget.filterBytes();
    lookups.close();
    lookups = new Lookups(new ReadCaches(budget.cacheBytes()), coldReads);
    others.resize(lookups.caches);
    loadFilters();
  }

  /** Completes once the shelves hold all that the buffer does. */
  CompletableFuture<?> seal(HistoryBuffer buffer, Slice slice, long expiry, Slicing slicing) {
    List<RecordBlock> blocks = buffer.freeze();
    return sealing.start(
        () -> {
          long first = buffer.firstClock();
          long last = buffer.lastClock();
          segments.add(new Segment(folder, sealer.seal(blocks, last, slice, segments.files())));
          Part run = RunWriter.write(folder, buffer.postings.cursors(), first, last, slice, 0);
          runs.add(new IndexRun(folder, run));
          age(expiry, slicing);
          loadFilters();
        });
  }

  CompletableFuture<HistoryState> linkInto(
      Path checkpoint, long recordCount, long lastClock, long expiry, Slicing slicing) {
    return sealing.supply(
        () -> {
          age(expiry, slicing);
          return new HistoryState(
              recordCount,
              lastClock,
              expiry,
              slicing,
              segments.linkInto(checkpoint),
              runs.linkInto(checkpoint));
        });
  }

  void settle(long expiry, Slicing slicing) {
    Background.await(sealing.start(() -> age(expiry, slicing)));
    segments.settle();
    runs.settle();
    deleteRetired();
    Background.await(upkeep.start(() -> {}));
  }

  /** Called by the owning thread between reads, when it holds no list of files. */
  void deleteRetired() {
    for (Segment file = segments.takeRetired(); file != null; file = segments.takeRetired()) {

      delete(file);
    }
    for (IndexRun file = runs.takeRetired(); file != null; file = runs.takeRetired()) {
      delete(file);
    }
  }

  void close() {
    others.close();
    lookups.close();
  }

  /** On the sealing thread, once the files have every record that came before this was said. */
  private void age(long expiry, Slicing slicing) {
    expireBefore = expiry;
    segments.expire(expiry);
    runs.expire(expiry);
    segments.closeBefore(slicing.closeBefore());
    runs.closeBefore(slicing.closeBefore());
  }

  private void loadFilters() {
    upkeep.run(() -> RunFilters.load(runs.files(), filterBytes));
  }

  private void delete(HistoryFile file) {
    lookups.forget(file);
    others.retire(file);
  }
}
