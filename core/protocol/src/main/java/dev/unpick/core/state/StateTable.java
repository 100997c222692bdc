package dev.unpick.core.state;

import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A typed table over the store, with a cache of decoded values. A value is encoded once a batch,
 * however often it changes. A mutable value must be put again after each change, and must not be
 * kept across a drain, when the cache may let it go.
 */
public final class StateTable<K, V> {
  /** An entry's half a dozen objects, which each collection copies, beside its encoded bytes. */
  private static final int OVERHEAD_BYTES = 256;

  private static final int BYTES_PER_CACHE_ENTRY = 128;
  private static final int MOST_PAGE = 4096;

  /** A table with less has nothing worth giving up for the others. */
  private static final int LEAST_BYTES = 4096;

  private final Staging staging;
  private final int space;
  private final Function<K, byte[]> keyBytes;
  private final Function<V, byte[]> encoder;
  private final Function<byte[], V> decoder;

  /** Null unless the table began empty under this leader. */
  private final @Nullable KeyFilter everPut;

  private final long capacityBytes;

  // Two generations make eviction cheap: what was not used for a whole generation goes.
  private Map<K, Slot<K, V>> young = new HashMap<>();
  private Map<K, Slot<K, V>> old = new HashMap<>();
  private long youngBytes;
  private long oldBytes;

  /** The last batch that can hold a change to an entry of the old generation. */
  private long oldBatch;

  /** The same key is often asked for several times in a row. */
  private @Nullable Slot<K, V> recent;

  /** The last value that was read while the cache was full. */
  private @Nullable Slot<K, V> passing;

  private Changes<K, V> open = new Changes<>();
  private final ArrayDeque<Changes<K, V>> uncommitted = new ArrayDeque<>();

  /** The uncommitted changes up to the last scan, in key order. */
  private final NavigableMap<byte[], Slot<K, V>> sorted = new TreeMap<>(Arrays::compareUnsigned);

  private static final class Slot<K, V> {
    final K key;
    final byte[] bytes;
    @Nullable V value;
    int weight = OVERHEAD_BYTES;
    boolean dirty;

    /** False only if the store and the batches on their way certainly lack the key. */
    boolean stored = true;

    /** How many uncommitted batches keep it among the sorted changes. */
    int sortedChanges;

    Slot(K key, byte[] bytes) {
      this.key = key;
      this.bytes = bytes;
    }
  }

  /** The entries that one batch changes. The first few have been sorted. */
  private static final class Changes<K, V> {
    final List<Slot<K, V>> slots = new ArrayList<>();
    long batch;
    int sorted;
  }

  /** An entry that a scan found. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Found<V>(byte[] key, V value) {}

  StateTable(
      Staging staging,
      int space,
      Function<K, byte[]> keyBytes,
      Function<V, byte[]> encoder,
      Function<byte[], V> decoder,
      int entries) {
    this.staging = staging;
    this.space = space;
    this.keyBytes = keyBytes;
    this.encoder = encoder;
    this.decoder = decoder;
    everPut = staging.beganEmpty(space) ? new KeyFilter(staging::filterBytes) : null;
    capacityBytes = (long) entries * BYTES_PER_CACHE_ENTRY;
  }

  int space() {
    return space;
  }

  public @Nullable V get(K key) {
    return get(key, true);
  }

  /**
   * Like {@link #get}, for immutable values. However many are read before the next drain, the cache
   * takes only a bounded share of them.
   */
  public @Nullable V read(K key) {
    return get(key, youngBytes < capacityBytes + QuotaMeter.LIMIT);
  }

  private @Nullable V get(K key, boolean keep) {
    if (everPut != null && !everPut.mayHold(key)) {
      return null;
    }
    Slot<K, V> slot = cached(key);
    if (slot == null) {
      slot = passing != null && passing.key.equals(key) ? passing : load(key);
      passing = keep ? null : slot;
      if (keep) {
        admit(slot);
      }
    }
    return slot.value;
  }

  /** The cache learns of a slot only when it is whole, since a read may end in any error. */
  private Slot<K, V> load(K key) {
    var slot = new Slot<K, V>(key, keyBytes.apply(key));
    byte[] bytes = staging.prefetches().load(space, slot.bytes);
    slot.stored = bytes != null;
    if (bytes != null) {
      staging.hold(bytes.length);
      slot.value = decoder.apply(bytes);
      slot.weight += bytes.length;
    }
    return slot;
  }

  /** Sets a key, or deletes it if the value is null. */
  public void put(K key, @Nullable V value) {
    staging.markChanged(space, change(key, value, true));
  }

  /** Sets a key that is known to be missing, so deleting it in the same batch costs nothing. */
  public void create(K key, V value) {
    staging.markChanged(space, change(key, value, false));
  }

  /** A change that is safe to lose. It joins the next batch, but does not cause one. */
  public void putLazily(K key, @Nullable V value) {
    var _ = change(key, value, true);
  }

  /** Returns the key as it is stored. */
  private byte[] change(K key, @Nullable V value, boolean mayBeStored) {
    boolean certainlyNew = everPut != null && everPut.add(key);
    Slot<K, V> slot = certainlyNew ? null : cached(key);
    if (slot == null) {
      slot =
          admit(
              passing != null && passing.key.equals(key)
                  ? passing
                  : new Slot<>(key, keyBytes.apply(key)));
      passing = null;
      slot.stored = mayBeStored && !certainlyNew;
    }
    slot.value = value;
    if (!slot.dirty) {
      slot.dirty = true;
      open.slots.add(slot);
      staging.prefetches().put(space, slot.bytes);
      staging.rewrite(QuotaMeter.excess(slot.weight));
    }
    return slot.bytes;
  }

  /** The first entries of a range, as {@link #visit} finds them. Only for small values. */
  public List<Found<V>> scan(byte[] from, byte @Nullable [] to, int limit) {
    var found = new ArrayList<Found<V>>();
    if (limit > 0) {
      visit(from, to, limit, entry -> found.add(entry) && found.size() < limit);
    }
    return found;
  }

  /** Visits what {@link #scan} finds. Returns where to go on from, or null at the end. */
  public byte @Nullable [] visitPage(
      byte[] from, byte @Nullable [] to, int limit, Consumer<Found<V>> visitor) {
    List<Found<V>> page = scan(from, to, limit);
    page.forEach(visitor);
    return page.size() < limit
        ? null
        : Arrays.copyOf(page.getLast().key, page.getLast().key.length + 1);
  }

  /**
   * Shows the entries with {@code from <= key < to} in order, uncommitted changes included, for as
   * long as the visitor returns true. It holds one page of the store at a time. The bounds are
   * whole store keys, with the tag if the table has one.
   *
   * @param expected about how many the visitor will want
   */
  public void visit(byte[] from, byte @Nullable [] to, int expected, Predicate<Found<V>> visitor) {
    sortChanges();
    Slot<K, V> change = changeFrom(from, true, to);
    Iterator<Store.Entry> stored =
        staging.store().entries(space, from, to, Math.clamp(expected, 1, MOST_PAGE));
    while (stored.hasNext()) {
      Store.Entry entry = stored.next();
      staging.hold((int) QuotaMeter.excess(entry.bytes()));
      boolean changed = false;
      while (change != null && Arrays.compareUnsigned(change.bytes, entry.key()) <= 0) {
        if (!show(change, visitor)) {
          return;
        }
        changed = Arrays.equals(change.bytes, entry.key());
        change = changeFrom(change.bytes, false, to);
      }
      if (!changed && !visitor.test(new Found<>(entry.key(), decoder.apply(entry.value())))) {
        return;
      }
    }
    while (change != null && show(change, visitor)) {
      change = changeFrom(change.bytes, false, to);
    }
  }

  /** Returns whether the visitor wants more. */
  private boolean show(Slot<K, V> change, Predicate<Found<V>> visitor) {
    return change.value == null || visitor.test(new Found<>(change.bytes, change.value));
  }

  private @Nullable Slot<K, V> changeFrom(byte[] key, boolean included, byte @Nullable [] to) {
    var next = included ? sorted.ceilingEntry(key) : sorted.higherEntry(key);
    return next == null || (to != null && Arrays.compareUnsigned(next.getKey(), to) >= 0)
        ? null
        : next.getValue();
  }

  /** Every entry of a tagged table. Only for those whose size has a bound. */
  public List<Found<V>> all(char tag) {
    return scan(new byte[] {(byte) tag}, new byte[] {(byte) (tag + 1)}, Integer.MAX_VALUE);
  }

  private @Nullable Slot<K, V> cached(K key) {
    if (recent != null && recent.key.equals(key)) {
      return recent;
    }
    Slot<K, V> slot = young.get(key);
    if (slot == null && !old.isEmpty() && (slot = old.remove(key)) != null) {
      young.put(key, slot);
      youngBytes += slot.weight;
    }
    recent = slot;
    return slot;
  }

  private Slot<K, V> admit(Slot<K, V> slot) {
    recent = slot;
    young.put(slot.key, slot);
    youngBytes += slot.weight;
    return slot;
  }

  private void weigh(Slot<K, V> slot, byte @Nullable [] bytes) {
    int weight = OVERHEAD_BYTES + (bytes == null ? 0 : bytes.length);
    youngBytes += weight - slot.weight;
    slot.weight = weight;
  }

  /** Each change is sorted by the first scan that follows it, so other tables pay nothing. */
  private void sortChanges() {
    forgetCommitted();
    uncommitted.forEach(this::sort);
    sort(open);
  }

  private void sort(Changes<K, V> changes) {
    while (changes.sorted < changes.slots.size()) {
      Slot<K, V> slot = changes.slots.get(changes.sorted++);
      if (slot.sortedChanges++ == 0) {
        sorted.put(slot.bytes, slot);
      }
    }
  }

  private void forgetCommitted() {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().batch <= staging.committedBatch()) {
      Changes<K, V> committed = uncommitted.removeFirst();
      for (Slot<K, V> slot : committed.slots.subList(0, committed.sorted)) {
        if (--slot.sortedChanges == 0) {
          sorted.remove(slot.bytes);
        }
      }
    }
  }

  void flush(List<Batch.Put> puts) {
    if (open.slots.isEmpty()) {
      return;
    }
    for (Slot<K, V> slot : open.slots) {
      byte[] bytes = slot.value == null ? null : encoder.apply(slot.value);
      if (bytes != null || slot.stored) {
        puts.add(new Batch.Put(space, slot.bytes, bytes));
      }
      slot.stored = bytes != null;
      slot.dirty = false;
      weigh(slot, bytes);
    }
    forgetCommitted();
    open.batch = staging.openBatch();
    uncommitted.add(open);
    open = new Changes<>();
  }

  long youngBytes() {
    return youngBytes;
  }

  /**
   * The argument says that the leader's tables together hold too much. Returns whether this one
   * did.
   */
  boolean trim(boolean crowded) {
    passing = null;
    boolean full = youngBytes > capacityBytes || (crowded && youngBytes + oldBytes > LEAST_BYTES);
    // The old generation stays until the store can answer for all of it.
    if (full && oldBatch <= staging.committedBatch()) {
      recent = null;
      old = young;
      oldBytes = youngBytes;
      oldBatch = staging.sealedBatch();
      young = HashMap.newHashMap(old.size());
      youngBytes = 0;
      open.slots.forEach(slot -> cached(slot.key));
    }
    return full;
  }
}
