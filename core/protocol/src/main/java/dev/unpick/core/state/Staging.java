package dev.unpick.core.state;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Slicing;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The store as the leader sees it: what is committed, plus its own batches that are not yet.
 * Everything changed between two calls of {@link #seal} commits together.
 */
public final class Staging {
  private static final int BATCH_BITS = 40;

  /** Of a leader's memory. Decoded entries take two or three times what they are weighed at. */
  private static final int CACHES_PART = 8;

  private static final int FILTER_PART = 16;

  private static final int PACKETS_PART = 8;
  private static final long LEAST_PACKET_BYTES = 64 << 10;

  /** While nothing is loaded or changed, the caches are looked at only this often. */
  private static final int IDLE_SEALS = 32;

  private final Store store;
  private final int cacheEntries;
  private final LongSupplier memory;
  private final List<StateTable<?, ?>> tables = new ArrayList<>();
  private final Set<Integer> begunEmpty = new HashSet<>();
  private final Set<Tag> tags = new HashSet<>();
  private List<Batch.Put> puts = new ArrayList<>();
  private List<Batch.Clear> clears = new ArrayList<>();
  private List<Batch.Append> records = new ArrayList<>();
  private final Prefetches prefetches = new Prefetches(this);
  private final Encoder scratch = new Encoder();
  private long heldBytes;
  private long heldAtTrim;
  private int sealsSinceTrim;
  private boolean mayBeFull;
  private long recordedBytes;
  private long lastRecordBatch;
  private long rewrittenBytes;
  private long expireBefore;
  private Slicing slicing = Slicing.UNCHANGED;
  private long sealed;
  private long open;
  private long committed;
  private @Nullable Scope relied;
  private long reliedBatch;
  private boolean changed;
  private boolean postponed;

  private record Tag(int space, char letter) {}

  /** Some keys of a store. */
  public interface Scope {
    boolean includes(int space, byte[] key);
  }

  public Staging(Store store, long term, int cacheEntries) {
    this(store, term, cacheEntries, () -> Long.MAX_VALUE);
  }

  /** Its caches keep within parts of the leader's memory, which may change at any time. */
  public Staging(Store store, long term, int cacheEntries, LongSupplier memory) {
    this.store = store;
    this.memory = memory;
    this.cacheEntries = cacheEntries;
    sealed = store.lastBatch();
    committed = sealed;
    open = Math.max(term << BATCH_BITS, sealed) + 1;
    ValueFormat.checkOrMark(this);
  }

  public Store store() {
    return store;
  }

  public Prefetches prefetches() {
    return prefetches;
  }

  public int cacheEntries() {
    return cacheEntries;
  }

  /** A buffer for encoding one value at a time. */
  public Encoder scratch() {
    return scratch;
  }

  /** A table in a space of its own. */
  public <K, V> StateTable<K, V> table(int space, Function<K, byte[]> key, Codec<V> codec) {
    return add(
        new StateTable<K, V>(
            this, space, key, value -> codec.encode(value, scratch), codec::decode, cacheEntries));
  }

  private <K, V> StateTable<K, V> add(StateTable<K, V> table) {
    tables.add(table);
    return table;
  }

  /**
   * Says that nothing was ever put in a space, so that its tables need not ask the store about new
   * keys.
   */
  public void begin(int space) {
    begunEmpty.add(space);
  }

  boolean beganEmpty(int space) {
    return begunEmpty.contains(space);
  }

  /** One of several tables in a space, told apart by a tag before each key. */
  public <K, V> StateTable<K, V> table(
      int space, char tag, Function<K, byte[]> key, Codec<V> codec) {
    claim(space, tag);
    return table(space, k -> tagged(tag, key.apply(k)), codec);
  }

  /** A table that two classes opened would have two caches, which would disagree. */
  char claim(int space, char tag) {
    if (!tags.add(new Tag(space, tag))) {
      throw new IllegalStateException("Two tables have the tag " + tag + " in space " + space);
    }
    return tag;
  }

  /** A single value. */
  public <V> Register<V> register(int space, char tag, Codec<V> codec, V initial) {
    return new Register<>(table(space, tag, _ -> new byte[0], codec), initial);
  }

  public static byte[] tagged(char tag, byte[] key) {
    var tagged = new byte[key.length + 1];
    tagged[0] = (byte) tag;
    System.arraycopy(key, 0, tagged, 1, key.length);
    return tagged;
  }

  public static byte[] untagged(byte[] key) {
    return Arrays.copyOfRange(key, 1, key.length);
  }

  /** Deletes a whole space. Its tables must not be used again. */
  public void drop(int space) {
    release(space);
    clear(new Batch.Clear(space, null));
  }

  /** Forgets the tables of a space, all of whose changes are committed. */
  public void release(int space) {
    tables.removeIf(table -> table.space() == space);
    begunEmpty.remove(space);
    tags.removeIf(tag -> tag.space == space);
  }

  /** Sets or deletes a key that no table has, and that is not read until it is committed. */
  public void put(int space, byte[] key, byte @Nullable [] value) {
    puts.add(new Batch.Put(space, key, value));
    hold(value == null ? 0 : value.length);
    markChanged(space, key);
  }

  /** Deletes the keys below a bound. Caches may still show them, so nobody asks for them again. */
  public void clearBelow(int space, byte[] bound) {
    clear(new Batch.Clear(space, bound));
  }

  /** The same for a range that no table has. */
  public void clear(Batch.Clear range) {
    clears.add(range);
    markChanged(range.space(), new byte[0]);
  }

  public void append(Batch.Append record) {
    records.add(record);
    lastRecordBatch = openBatch();
    hold(record.bytes().length);
    recordedBytes += record.bytes().length;
    changed = true;
  }

  /** The last batch in which this leader has recorded an action, or 0. */
  public long lastRecordBatch() {
    return lastRecordBatch;
  }

  public void expireRecordsBefore(long clock) {
    expireBefore = clock;
    changed = true;
  }

  /** It goes with the next batch, and causes none. */
  public void sliceLazily(Slicing next) {
    slicing = next;
  }

  /** Notes bytes that were loaded or encoded, and that stay in memory until a drain at least. */
  public void hold(int bytes) {
    heldBytes += bytes;
  }

  /**
   * A total that only rises. What a step adds to it is that step's size, for a {@link QuotaMeter}.
   */
  public long heldBytes() {
    return heldBytes;
  }

  /** The part of {@link #heldBytes} that is new records. */
  public long recordedBytes() {
    return recordedBytes;
  }

  void rewrite(long bytes) {
    rewrittenBytes += bytes;
  }

  /**
   * Another total that only rises: of the large values that were changed, each of which joins its
   * batch whole, however small the change.
   */
  public long rewrittenBytes() {
    return rewrittenBytes;
  }

  void markChanged(int space, byte[] key) {
    changed = true;
    if (relied != null && reliedBatch != open && relied.includes(space, key)) {
      reliedBatch = open;
    }
  }

  /** Says that other groups rely on only some keys, and so miss nothing if the rest are lost. */
  public void relyOnlyOn(Scope scope) {
    relied = scope;
  }

  /** The batch that has, or will have, every change so far that other groups rely on. */
  public long reliedBatch() {
    return relied == null ? coveringBatch() : reliedBatch;
  }

  /**
   * Makes changes that cause no batch if they turn out to be safe to lose, which the work returns.
   * They then join the next, so a new leader finds all of them or none.
   */
  public void lazily(BooleanSupplier work) {
    boolean wasClean = !changed;
    if (work.getAsBoolean() && wasClean && changed) {
      changed = false;
      postponed = true;
    }
  }

  /** Whether some that were made {@link #lazily} are in no batch, and none is due. */
  public boolean postpones() {
    return postponed && !changed;
  }

  public void stopPostponing() {
    changed |= postponed;
  }

  public boolean hasChanges() {
    return changed;
  }

  /** The id that the next batch will have. */
  public long openBatch() {
    return open;
  }

  /** The batch that has, or will have, every change so far. */
  public long coveringBatch() {
    return changed ? open : sealed;
  }

  public static long termOf(long batch) {
    return batch >>> BATCH_BITS;
  }

  long sealedBatch() {
    return sealed;
  }

  public long committedBatch() {
    return committed;
  }

  /** The changes since the last call, or null if there are none that need a log entry. */
  public @Nullable Batch seal() {
    Batch batch = null;
    if (changed) {

      tables.forEach(table -> table.flush(puts));
      batch = new Batch(open, sealed, puts, clears, records, expireBefore, slicing);
      sealed = open++;
      puts = new ArrayList<>();
      clears = new ArrayList<>();
      records = new ArrayList<>();
      expireBefore = 0;
      slicing = Slicing.UNCHANGED;
      changed = false;
      postponed = false;
    }
    if (batch != null || mayBeFull || heldBytes != heldAtTrim || ++sealsSinceTrim >= IDLE_SEALS) {
      trim();
    }
    scratch.clear();
    return batch;
  }

  /** Each table has a capacity, and so have all of them together. They have two generations. */
  private void trim() {
    long young = 0;
    for (StateTable<?, ?> table : tables) {
      young += table.youngBytes();
    }
    boolean crowded = young > memory.getAsLong() / CACHES_PART / 2;
    mayBeFull = false;
    for (StateTable<?, ?> table : tables) {
      mayBeFull |= table.trim(crowded);
    }
    heldAtTrim = heldBytes;
    sealsSinceTrim = 0;
  }

  /** The leader's share of its node's heap, just now. */
  public long memory() {
    return memory.getAsLong();
  }

  /** What each of a leader's links may have on its way to all peers together. */
  public long packetBytes() {
    return Math.max(memory.getAsLong() / PACKETS_PART, LEAST_PACKET_BYTES);
  }

  /** The most that one table's {@link KeyFilter} may grow by. */
  long filterBytes() {
    return memory.getAsLong() / FILTER_PART;
  }

  public void committed(long batch) {
    committed = batch;
  }
}
