package dev.unpick.oracle;

import dev.unpick.model.Quota;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How much of the heap a replay may fill, and the stores that take the rest. */
public final class Scratch {

  private static final int BATCH_BYTES = 256 << 10;

  private final long memoryBytes;
  private final List<LazyStore> stores;
  private final AtomicInteger spaces;

  /**
   * @param opener opens an empty store, by its number from 0, once that is needed. Each takes one
   *     thread at a time
   */
  public Scratch(long memoryBytes, int storeCount, IntFunction<? extends Store> opener) {
    this(
        memoryBytes,
        IntStream.range(0, storeCount).mapToObj(number -> new LazyStore(number, opener)).toList(),
        new AtomicInteger());
  }

  private Scratch(long memoryBytes, List<LazyStore> stores, AtomicInteger spaces) {
    this.memoryBytes = memoryBytes;
    this.stores = stores;
    this.spaces = spaces;
  }

  /** The room for one of several replays that run at once, which spill to the same stores. */
  Scratch dividedBy(int replays) {
    return new Scratch(memoryBytes / replays, stores, spaces);
  }

  /** Everything stays in memory. */
  static Scratch unlimited() {
    return new Scratch(Long.MAX_VALUE, 1, _ -> new MemoryStore());
  }

  /** For all partitions' rows together. */
  long rowBytes() {
    return memoryBytes / 2;
  }

  long pastBytes() {
    return memoryBytes / 4;
  }

  /** For each of the smaller tables. */
  long tableBytes() {
    return memoryBytes / 16;
  }

  Space newSpace() {
    int number = spaces.getAndIncrement();
    return new Space(stores.get(number % stores.size()), number);
  }

  private static final class LazyStore {
    private final int number;
    private final IntFunction<? extends Store> opener;
    private @Nullable Store opened;

    LazyStore(int number, IntFunction<? extends Store> opener) {
      this.number = number;
      this.opener = opener;
    }

    synchronized <T extends @Nullable Object> T with(Function<Store, T> use) {
      if (opened == null) {
        opened = opener.apply(number);
      }
      return use.apply(opened);
    }
  }

  /** The ordered keys of one user, which has one thread at a time. */
  static final class Space {
    private final LazyStore shared;
    private final int number;
    private List<Batch.Put> unwritten = new ArrayList<>();
    private long unwrittenBytes;
    private boolean used;

    private Space(LazyStore shared, int number) {
      this.shared = shared;
      this.number = number;
    }

    boolean isUsed() {
      return used;
    }

    /** It can be read after the next {@link #flush}. */
    void put(byte[] key, byte @Nullable [] value) {
      unwritten.add(new Batch.Put(number, key, value));
      unwrittenBytes += key.length + (value == null ? 0 : value.length);
      if (unwrittenBytes > BATCH_BYTES) {
        flush();
      }
    }

    void flush() {
      List<Batch.Put> puts = unwritten;
      unwritten = new ArrayList<>();
      unwrittenBytes = 0;
      used |=
          !puts.isEmpty()
              && shared.with(
                  store ->
                      store.apply(
                          new Batch(
                              store.lastBatch() + 1,
                              store.lastBatch(),
                              puts,
                              List.of(),
                              List.of(),
                              0)));
    }

    byte @Nullable [] get(byte[] key) {
      return used ? shared.<byte @Nullable []>with(store -> store.get(number, key)) : null;
    }

    /** The entries with {@code from <= key < to}, which are loaded a page at a time. */
    Stream<Store.Entry> entries(byte[] from, byte @Nullable [] to, int pageSize) {
      Function<byte[], List<Store.Entry>> pageFrom =
          start ->
              used
                  ? shared.with(store -> store.scan(number, start, to, Quota.page(pageSize)))
                  : List.of();
      return Stream.iterate(
              pageFrom.apply(from),
              page -> !page.isEmpty(),
              page ->
                  pageFrom.apply(
                      Arrays.copyOf(page.getLast().key(), page.getLast().key().length + 1)))
          .flatMap(List::stream);
    }
  }
}
