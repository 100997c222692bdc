package dev.unpick.core.feed;

import dev.unpick.core.partition.ErasedKeys;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.FeedPlace;
import dev.unpick.model.api.FeedPlace.Mark;
import dev.unpick.model.api.Query;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The rows that each batch puts, whatever caused them, copied as bytes into that same batch. The
 * entries form a chain: each is stored under the mark that it follows. So a mark that this history
 * never reached, or has dropped, finds nothing. See journal/change-feed.md.
 */
public final class ChangeLog {
  /** The log has two halves. When the newer has this size or this age, the older is dropped. */
  private static final long HALF_BYTES = 128 << 20;

  /** Also how long the log is kept up after its last reader. */
  private static final Duration HALF_AGE = Duration.ofHours(1);

  /** A larger row is logged by its key, and is read when it is asked for. */
  private static final int INLINE_BYTES = 64 << 10;

  private static final long HALF_MICROS = TimeUnit.MICROSECONDS.convert(HALF_AGE);
  private static final long NEW_LEADER_GRACE_MICROS = TimeUnit.MINUTES.toMicros(5);
  private static final int ENTRY_BYTES = 128 << 10;
  private static final int COPIED_BYTES = 256 << 10;
  private static final int COPIED_ROWS = 2048;

  /** The log never makes a batch larger than this. Its followers copy every row again instead. */
  private static final long BATCH_BYTES = 48 << 20;

  private static final Query.Changes LOST = new Query.Changes(new byte[0], null, true);

  /** Above every entry's key, and so never cleared. */
  private static final byte[] STATE_KEY = {(byte) 0xFF};

  /**
   * @param half the number at which the newer half begins
   */
  private record State(
      boolean on, Mark head, long half, long halfBytes, long halfMicros, long readMicros) {
    static final State NEVER_ON = new State(false, new Mark(0, 0), 0, 0, 0, 0);
    static final Codec<State> CODEC =
        new Codec<>(
            (out, state) ->
                out.flag(state.on)
                    .number(state.head.number())
                    .fixed(state.head.stamp())
                    .number(state.half)
                    .number(state.halfBytes)
                    .signed(state.halfMicros)
                    .signed(state.readMicros),
            in ->
                new State(
                    in.flag(),
                    new Mark(in.number(), in.fixed()),
                    in.number(),
                    in.number(),
                    in.signed(),
                    in.signed()));
  }

  private final Staging staging;
  private final Store store;
  private final ErasedKeys erased;
  private final long halfLimit;
  private final long batchLimit;
  private State state;
  private long readMicros;
  private boolean ticked;

  /** By key, the repair that has changed a row in the open batch. */
  private Map<ByteBuffer, Long> repairs = new HashMap<>();

  public ChangeLog(Staging staging, ErasedKeys erased) {
    this(staging, erased, HALF_BYTES, BATCH_BYTES);
  }

  ChangeLog(Staging staging, ErasedKeys erased, long halfLimit, long batchLimit) {
    this.erased = erased;
    this.halfLimit = halfLimit;
    this.batchLimit = batchLimit;
    this.staging = staging;
    store = staging.store();
    state = committedState();
    readMicros = state.readMicros;
  }

  private State committedState() {
    byte[] bytes = store.get(Spaces.FEED, STATE_KEY);
    return bytes == null ? State.NEVER_ON : State.CODEC.decode(bytes);
  }

  /** Stops logging once nobody reads, and drops what is old. */
  public void tick(long now) {
    if (!state.on) {
      return;
    }
    if (!ticked) {
      readMicros = Math.max(readMicros, now - HALF_MICROS + NEW_LEADER_GRACE_MICROS);
      ticked = true;
    }
    if (now - readMicros > HALF_MICROS) {
      stage(emptied(false, staging.openBatch(), now));
    } else if (state.halfBytes >= halfLimit || now - state.halfMicros > HALF_MICROS) {
      staging.clearBelow(Spaces.FEED, Keys.of(state.half));
      state = new State(true, state.head, state.head.number(), 0, now, readMicros);
      staging.put(Spaces.FEED, STATE_KEY, State.CODEC.encode(state));
    }
  }

  /** A log that no earlier mark leads into. */
  private State emptied(boolean on, long batch, long now) {
    Mark head = after(state.head, batch, now);
    return new State(on, head, head.number(), 0, now, readMicros);
  }

  private void stage(State emptied) {
    state = emptied;
    repairs.clear();
    staging.clearBelow(Spaces.FEED, Keys.of(state.half));
    staging.put(Spaces.FEED, STATE_KEY, State.CODEC.encode(state));
  }

  private static Mark after(Mark mark, long batch, long now) {
    return new Mark(mark.number() + 1, Hashes.of(Hashes.of(mark.stamp(), batch), now));
  }

  private static byte[] key(Mark mark) {
    byte[] key = Arrays.copyOf(Keys.of(mark.number()), 2 * Long.BYTES);
    System.arraycopy(Keys.of(mark.stamp()), 0, key, Long.BYTES, Long.BYTES);
    return key;
  }

  /** Notes that a repair has changed a row in the open batch. */
  public void repaired(RowRef row, long repair) {
    if (state.on) {
      repairs.put(ByteBuffer.wrap(Keys.of(row)), repair);
    }
  }

  /** Adds its changed rows to a batch that has just been sealed. */
  public @Nullable Batch record(@Nullable Batch batch, long now) {
    if (batch == null || !state.on) {
      return batch;
    }
    var rows = new ArrayList<Batch.Put>();
    long logged = 0;
    long bytes = 0;
    for (Batch.Put put : batch.puts()) {
      bytes += size(put);
      if (put.space() == Spaces.ROWS) {
        rows.add(put);
        logged += isInline(put) ? size(put) : put.key().length;
      }
    }
    if (rows.isEmpty()) {
      return batch;
    }
    for (Batch.Append record : batch.records()) {
      bytes += record.bytes().length;
    }
    if (bytes + logged > batchLimit && logged > ENTRY_BYTES) {
      state = emptied(true, batch.id(), now);
      batch.clears().add(new Batch.Clear(Spaces.FEED, Keys.of(state.half)));
    } else {
      Mark head = append(rows, batch, now);
      state =
          new State(true, head, state.half, state.halfBytes + logged, state.halfMicros, readMicros);
    }
    repairs = repairs.isEmpty() ? repairs : new HashMap<>();
    batch.puts().add(new Batch.Put(Spaces.FEED, STATE_KEY, State.CODEC.encode(state)));
    return batch;
  }

  /**
   * An entry is the next mark's stamp, some rows, and whether they end their batch. Each row starts
   * with 1 more than its repair, and 0 ends them.
   */
  private Mark append(List<Batch.Put> rows, Batch batch, long now) {
    Mark mark = state.head;
    for (var rest = rows.iterator(); rest.hasNext(); ) {
      Mark next = after(mark, batch.id(), now);
      Encoder out = staging.scratch().clear().fixed(next.stamp());
      for (long size = 0; size < ENTRY_BYTES && rest.hasNext(); ) {
        Batch.Put row = rest.next();
        long repair = repairs.isEmpty() ? 0 : repairs.getOrDefault(ByteBuffer.wrap(row.key()), 0L);
        out.number(repair + 1).bytes(row.key()).flag(isInline(row));
        if (isInline(row)) {
          out.optional(row.value(), Encoder::bytes);
        }
        size += size(row);
      }
      out.number(0).flag(!rest.hasNext());
      batch.puts().add(new Batch.Put(Spaces.FEED, key(mark), out.toBytes()));
      mark = next;
    }
    return mark;
  }

  private static int size(Batch.Put put) {
    return put.key().length + (put.value() == null ? 0 : put.value().length);
  }

  private static boolean isInline(Batch.Put row) {
    return size(row) <= INLINE_BYTES;
  }

  /**
   * What is committed after a place. Rows are copied only at the log's end, so that no later answer
   * takes one of them back to an older value.
   */
  public Query.Changes read(@Nullable FeedPlace from, int bytes, long now) {
    readMicros = now;
    if (from == null) {
      if (!state.on) {
        stage(emptied(true, staging.openBatch(), now));
      }
      // The answer leaves once this head is committed, so the copy that follows misses nothing.
      return new Query.Changes(new byte[0], new FeedPlace(state.head, new byte[0], null), true);
    }
    var out = new Encoder();
    Mark head = committedState().head;
    Mark mark = from.mark();
    Mark ahead = from.ahead();
    if (ahead != null && !ahead.equals(head) && store.get(Spaces.FEED, key(ahead)) == null) {
      return LOST;
    }
    boolean betweenBatches = true;
    while (!mark.equals(head)
        && out.size() < (betweenBatches ? bytes : Math.max(bytes, Quota.PAGE_BYTES))) {
      byte[] entry = store.get(Spaces.FEED, key(mark));
      if (entry == null) {
        return LOST;
      }
      var in = new Decoder(entry);
      mark = new Mark(mark.number() + 1, in.fixed());
      for (long repair; (repair = in.number() - 1) >= 0; ) {
        byte[] row = in.bytes();
        boolean inline = in.flag();
        byte[] logged = inline ? in.optional(Decoder::bytes) : null;
        // What an erased key had is never shown again, so its rows are given as they are now.
        inline &= !(erased.any() && erased.hides(erased.nameOf(Keys.row(row)), Position.START));
        write(out, row, inline ? logged : store.get(Spaces.ROWS, row), repair);
        ahead = inline ? ahead : head;
      }
      betweenBatches = in.flag();
    }
    byte[] copyFrom = from.copyFrom();
    if (copyFrom != null && mark.equals(head)) {
      copyFrom = copy(copyFrom, out);
    }
    staging.hold(out.size());
    ahead = ahead != null && ahead.number() > mark.number() ? ahead : null;
    return new Query.Changes(
        out.toBytes(),
        new FeedPlace(mark, copyFrom, ahead),
        copyFrom != null || !mark.equals(head));
  }

  /** Returns where to go on, or null at the end. */
  private byte @Nullable [] copy(byte[] from, Encoder out) {
    var quota = new Quota(COPIED_ROWS, COPIED_BYTES);
    List<Store.Entry> rows = store.scan(Spaces.ROWS, from, null, quota);
    rows.forEach(row -> write(out, row.key(), row.value(), 0));
    if (!quota.isSpent()) {
      return null;
    }
    byte[] last = rows.getLast().key();
    return Arrays.copyOf(last, last.length + 1);
  }

  private void write(Encoder out, byte[] key, byte @Nullable [] cells, long repair) {
    boolean isHidden = erased.any() && erased.isQueued(Keys.row(key).key());
    out.bytes(key).optional(isHidden ? null : cells, Encoder::bytes).number(repair);
  }
}
