package dev.unpick.lab.load;

import dev.unpick.model.ActionId;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Issues idempotency keys, and remembers which action each one was acknowledged as, in 12 bytes a
 * request. That is enough to prove from the stores that no write was lost or made twice.
 */
public final class Acknowledgements {
  private static final int CHUNK = 1 << 16;
  private static final int PAGE = 4096;
  private static final int RADIX = Character.MAX_RADIX;

  private final String prefix;
  private final long sinceMicros = Span.nowMicros();
  private final AtomicLong issued = new AtomicLong();
  private final LongAdder acknowledged = new LongAdder();
  private final Map<Long, Chunk> chunks = new ConcurrentHashMap<>();

  private static final class Chunk {
    final long[] clocks = new long[CHUNK];
    final int[] partitions = new int[CHUNK];
  }

  /**
   * What the stores say.
   *
   * @param lost acknowledged, but not stored as the action that the client was told
   * @param doubled requests that were saved again under a key that had already been used
   */
  public record Audit(long acknowledged, long lost, long doubled) {}

  /** The name sets these keys apart from all others in the cluster. */
  public Acknowledgements(String name) {
    this.prefix = name + ".";
  }

  long issue() {
    return issued.getAndIncrement();
  }

  String key(long request) {
    return prefix + Long.toString(request, RADIX);
  }

  void acknowledge(long request, ActionId action) {
    Chunk chunk = chunk(request);
    chunk.clocks[(int) (request % CHUNK)] = action.position().clock();
    chunk.partitions[(int) (request % CHUNK)] = action.partition();
    acknowledged.increment();
  }

  public long count() {
    return acknowledged.sum();
  }

  /** Call it once all traffic has ended. The stores are those of the partitions, from 1 on. */
  public Audit audit(List<? extends Store> stores) {
    var found = new LongAdder();
    var doubled = new LongAdder();
    IntStream.range(0, stores.size())
        .parallel()
        .forEach(index -> audit(index + 1, new Archive(stores.get(index)), found, doubled));
    return new Audit(count(), count() - found.sum(), doubled.sum());
  }

  private void audit(int partition, Archive archive, LongAdder found, LongAdder doubled) {
    var seen = new BitSet();
    // A node's clock may be behind this one's.
    long after = sinceMicros - TimeUnit.MINUTES.toMicros(1);
    for (List<Action> page = archive.actions(after, PAGE);
        !page.isEmpty();
        page = archive.actions(page.getLast().position().clock(), PAGE)) {
      for (Action action : page) {
        if (action.origin() instanceof Origin.Request origin
            && origin.idempotencyKey().startsWith(prefix)
            && action.run().isDone()) {
          int request = Integer.parseInt(origin.idempotencyKey().substring(prefix.length()), RADIX);
          Chunk chunk = chunk(request);
          if (chunk.partitions[request % CHUNK] == partition
              && chunk.clocks[request % CHUNK] == action.position().clock()) {
            found.increment();
          }
          if (seen.get(request)) {
            doubled.increment();
          }
          seen.set(request);
        }
      }
    }
  }

  private Chunk chunk(long request) {
    return chunks.computeIfAbsent(request / CHUNK, _ -> new Chunk());
  }
}
