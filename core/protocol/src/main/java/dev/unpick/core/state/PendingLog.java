package dev.unpick.core.state;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps durable the items that a leader holds in memory, for a few bytes each and no entry of their
 * own. The items that were added between two drains go into a few chunks, and each chunk has a mask
 * of those that are still wanted. An item that is released before the drain is never written.
 */
public final class PendingLog<T> {
  private static final int CHUNK_ITEMS = Long.SIZE;
  private static final int CHUNK_BYTES = 32 << 10;

  // The parts of a chunk, in the order of their keys. A chunk that is wholly wanted has no mask.
  private static final int MASK = 0;
  private static final int ITEMS = 1;

  private final Staging staging;
  private final int space;
  private final char tag;
  private final Codec<T> codec;
  private final List<Entry<T>> fresh = new ArrayList<>();
  private final List<Chunk> thinned = new ArrayList<>();
  private long lastChunk;

  /** An item's place in the log. */
  public static final class Entry<T> {
    private final T item;
    private @Nullable Chunk chunk;
    private int index;
    private boolean released;

    private Entry(T item) {
      this.item = item;
    }

    public T item() {
      return item;
    }
  }

  private static final class Chunk {
    final long number;
    long wanted;
    boolean thinned;

    Chunk(long number) {
      this.number = number;
    }
  }

  public PendingLog(Staging staging, int space, char tag, Codec<T> codec) {
    this.staging = staging;
    this.space = space;
    this.tag = staging.claim(space, tag);
    this.codec = codec;
  }

  /** Hands over what earlier leaders left, in the order in which it was added. Call it first. */
  public void recover(Consumer<Entry<T>> holder) {
    var stored =
        staging
            .store()
            .entries(space, new byte[] {(byte) tag}, new byte[] {(byte) (tag + 1)}, CHUNK_ITEMS);
    long wanted = 0;
    long masked = -1;
    while (stored.hasNext()) {
      Store.Entry next = stored.next();
      var key = new Decoder(Staging.untagged(next.key()));
      lastChunk = key.fixed();
      var in = new Decoder(next.value());
      if (key.count() == MASK) {
        wanted = in.fixed();
        masked = lastChunk;
        continue;
      }
      var chunk = new Chunk(lastChunk);
      for (int index = 0; in.hasMore(); index++) {
        var entry = new Entry<>(codec.reader().apply(in));
        if (masked != lastChunk || (wanted >>> index & 1) != 0) {
          place(entry, chunk, index);
          holder.accept(entry);
        }
      }
    }
  }

  /** The item must not change. */
  public Entry<T> add(T item) {
    var entry = new Entry<>(item);
    fresh.add(entry);
    return entry;
  }

  public void release(Entry<T> entry) {
    entry.released = true;
    Chunk chunk = entry.chunk;
    if (chunk != null) {
      chunk.wanted &= ~(1L << entry.index);
      if (!chunk.thinned) {
        chunk.thinned = true;
        thinned.add(chunk);
      }
    }
  }

  /** Call it before each seal. */
  public void flush() {
    for (Chunk chunk : thinned) {
      chunk.thinned = false;
      staging.put(space, key(chunk, MASK), chunk.wanted == 0 ? null : Keys.of(chunk.wanted));
      if (chunk.wanted == 0) {
        staging.put(space, key(chunk, ITEMS), null);
      }
    }
    thinned.clear();
    for (int next = 0; next < fresh.size(); ) {
      next = write(next);
    }
    fresh.clear();
  }

  /** Writes one chunk of the fresh items from an index on, and returns where to go on from. */
  private int write(int from) {
    Encoder out = staging.scratch().clear();
    var chunk = new Chunk(lastChunk + 1);
    int next = from;
    for (int index = 0; index < CHUNK_ITEMS && out.size() < CHUNK_BYTES && next < fresh.size(); ) {
      Entry<T> entry = fresh.get(next++);
      if (!entry.released) {
        codec.writer().accept(out, entry.item);
        place(entry, chunk, index++);
      }
    }
    if (chunk.wanted != 0) {
      lastChunk++;
      staging.put(space, key(chunk, ITEMS), out.toBytes());
    }
    return next;
  }

  private static void place(Entry<?> entry, Chunk chunk, int index) {
    entry.chunk = chunk;
    entry.index = index;
    chunk.wanted |= 1L << index;
  }

  private byte[] key(Chunk chunk, int part) {
    return new Encoder(16).number(tag).fixed(chunk.number).number(part).toBytes();
  }
}
