package dev.unpick.storage.values;

import dev.unpick.model.Quota;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import dev.unpick.storage.file.Background;
import dev.unpick.storage.file.BytePages;
import dev.unpick.storage.file.Gate;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keyed values as the store's owning thread sees them: a few generations on top of RocksDB. */
public final class Values implements AutoCloseable {
  private static final int GENERATIONS = 3;

  /**
   * Memory for values, in bytes.
   *
   * @param cacheBytes all generations together
   * @param filterBytes Bloom filters of repairs' spaces
   * @param rocksBytes RocksDB's memtables and block cache, which are outside the heap
   * @param blocks null for a block cache of its own
   * @param openTables how many of RocksDB's files stay open. It holds from the opening on
   */
  public record Budget(
      long cacheBytes,
      long filterBytes,
      long rocksBytes,
      @Nullable BlockCache blocks,
      int openTables) {}

  private final RocksValues rocks;
  private final Background.Lane flushing;
  private final Background.Lane purging;
  private long bytesPerGeneration;
  private final Gate gate;

  /** Newest first. All but the first are frozen. */
  private final List<Generation> generations = new ArrayList<>();

  /** Generations are numbered in turn. */
  private volatile long newestNumber;

  private final ReadsAhead readsAhead;
  private final BytePages.Pool pool;

  /** How much reads have added to the newest generation since its size was last looked at. */
  private long cachedBytes;

  /** RocksDB's native library must have been loaded. */
  public Values(Path folder, Budget budget, boolean readOnly, Background background, Gate gate) {
    this.gate = gate;
    rocks = new RocksValues(folder, budget, readOnly);
    flushing = background.lane("flush", 1);
    purging = background.lane("purge", 1);
    bytesPerGeneration = budget.cacheBytes() / GENERATIONS;
    pool = new BytePages.Pool(bytesPerGeneration);
    generations.add(new Generation(pool));
    readsAhead = new ReadsAhead(budget.filterBytes());
  }

  /** What is over a smaller budget is flushed and freed now, since no write may come to do it. */
  public void resize(Budget budget) {
    boolean shrinks = budget.cacheBytes() / GENERATIONS < bytesPerGeneration;
    bytesPerGeneration = budget.cacheBytes() / GENERATIONS;
    pool.resize(bytesPerGeneration);
    flushing.run(() -> rocks.resize(budget));
    if (shrinks && generations.stream().mapToLong(Generation::bytes).sum() > budget.cacheBytes()) {
      freeze();
      keep(1);
    }
  }

  /** Waits if flushing has fallen behind. */
  public void makeRoom() {
    cachedBytes = 0;
    if (generations.getFirst().bytes() >= bytesPerGeneration) {
      freeze();
    }
    keep(GENERATIONS);
    // Each has passed its size by up to a batch, which in a small store is most of it.
    while (generations.size() > 1 && generations.getLast().isFlushed() && isOverBudget()) {
      keep(generations.size() - 1);
    }
  }

  /** With the room that the newest generation has yet to fill, and half a generation to spare. */
  private boolean isOverBudget() {
    long frozen = generations.stream().skip(1).mapToLong(Generation::bytes).sum();
    return frozen > (GENERATIONS - 1) * bytesPerGeneration + bytesPerGeneration / 2;
  }

  /** Flushes the generations and frees them, if the newest is over its size by more than this. */
  public void shedIfOver(long slackBytes) {
    if (generations.getFirst().bytes() > bytesPerGeneration + slackBytes) {
      freeze();
      keep(1);
    }
  }

  private void keep(int mostGenerations) {
    while (generations.size() > mostGenerations) {
      Background.await(Objects.requireNonNull(generations.getLast().flush));
      gate.change(() -> generations.removeLast().release());
    }
  }

  /** The caller holds the gate. */
  public void apply(List<Batch.Put> puts, List<Batch.Clear> clears) {
    Generation newest = generations.getFirst();
    for (Batch.Put put : puts) {
      newest.space(put.space()).put(put.key(), Keys.hash(put.key()), put.value(), true);
    }
    for (Batch.Clear clear : clears) {
      byte[] below = clear.below();
      if (below == null) {
        newest.start(clear.space(), true);
      } else {
        newest.space(clear.space()).clearBelow(below);
      }
    }
  }

  public byte @Nullable [] get(int space, byte[] key) {
    long hash = Keys.hash(key);
    Buffered found = find(space, key, hash);
    if (found != null) {
      return found.fading ? cache(space, key, hash, found.value) : found.value;
    }
    return rocks.mayHold(space, hash) ? cache(space, key, hash, rocks.get(space, key)) : null;
  }

  /**
   * For another thread than the owner. It leaves the generations as they are.
   *
   * @param ahead whether to keep what RocksDB says for the next reader
   */
  public byte @Nullable [] getShared(int space, byte[] key, boolean ahead) {
    long hash = Keys.hash(key);
    long generation = newestNumber;
    Buffered found = gate.read(() -> find(space, key, hash));
    if (found != null || !rocks.mayHold(space, hash)) {
      return found == null ? null : found.value;
    }
    byte[] value = gate.whileOpen(() -> rocks.get(space, key));
    if (ahead) {
      readsAhead.put(space, key, hash, value, generation);
    }
    return value;
  }

  /** What the generations know of a key. It is fading if it is in the one that goes next. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Buffered(byte @Nullable [] value, boolean fading) {}

  private @Nullable Buffered find(int space, byte[] key, long hash) {
    for (int age = 0; age < generations.size(); age++) {
      SpaceBuffer buffer = generations.get(age).spaces.get(space);
      if (buffer == null) {
        continue;
      }
      int entry = buffer.table.find(key, hash);
      if (entry != ValueTable.MISSING) {
        return new Buffered(buffer.table.value(entry), age >= GENERATIONS - 1);
      }
      if (buffer.hides(key)) {
        return new Buffered(null, false);
      }
    }
    // Any change since that read would be in a generation that is still here.
    ReadsAhead.Read read = readsAhead.get(space, key, hash);
    return read != null && read.generation() > newestNumber - generations.size()
        ? new Buffered(read.value(), false)
        : null;
  }

  /** Any thread may scan. */
  public List<Store.Entry> scan(int space, byte[] from, byte @Nullable [] to, Quota quota) {
    return new RangeScan(() -> unflushed(space), rocks, gate, space, to).run(from, quota);
  }

  private List<SpaceBuffer> unflushed(int space) {
    var layers = new ArrayList<SpaceBuffer>();
    for (Generation generation : generations) {
      if (generation.isFlushed()) {
        break;
      }
      SpaceBuffer buffer = generation.spaces.get(space);
      if (buffer != null) {
        layers.add(buffer);
      }
    }
    return layers;
  }

  /** Creates a folder of durable RocksDB files that hold exactly the present values. */
  public CompletableFuture<?> checkpoint(Path target) {
    freeze();
    return flushing.start(() -> rocks.checkpoint(target));
  }

  /** Writes all files anew, while writes and checkpoints go on. */
  public CompletableFuture<?> purge() {
    freeze();
    return flushing
        .start(() -> {})
        .thenCompose(_ -> purging.start(rocks::compact))
        .thenCompose(_ -> flushing.start(rocks::renewManifest));
  }

  /** Any thread may. Nothing can be purged afterwards. */
  public void cancelPurge() {
    rocks.cancelCompaction();
  }

  /** Background work must have ended. */
  @Override
  public void close() {
    rocks.close();
  }

  private byte @Nullable [] cache(int space, byte[] key, long hash, byte @Nullable [] value) {
    gate.changeIfFree(() -> generations.getFirst().space(space).put(key, hash, value, false));
    cachedBytes += key.length + (value == null ? 0 : value.length) + Long.BYTES;
    if (cachedBytes > bytesPerGeneration / 32) {
      makeRoom();
    }
    return value;
  }

  private void freeze() {
    Generation frozen = generations.getFirst();
    if (!frozen.spaces.isEmpty()) {
      long number = newestNumber + 1;
      gate.change(
          () -> {
            frozen.flush = flushing.start(() -> rocks.write(frozen));
            generations.addFirst(new Generation(pool));
            newestNumber = number;
          });
    }
  }
}
