package dev.unpick.lab.load;

import dev.unpick.model.ActionId;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
  private final long sinceMicros;
  private final List<Acknowledgements> others = new ArrayList<>();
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
  public record Audit(long acknowledged, long lost, long doubled) {
    Audit plus(Audit other) {
      return new Audit(
          acknowledged + other.acknowledged, lost + other.lost, doubled + other.doubled);
    }
  }

  /** The name sets these keys apart from all others in the cluster. */
  public Acknowledgements(String name) {
    this(name + ".", Span.nowMicros());
  }

  private Acknowledgements(String prefix, long sinceMicros) {
    this.prefix = prefix;
    this.sinceMicros = sinceMicros;
  }

  /** Reads what {@link #write} left, in the same run. */
  public static Acknowledgements read(Path file) throws IOException {
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      var read = new Acknowledgements(in.readUTF(), in.readLong());
      read.acknowledged.add(in.readLong());
      for (long count = in.readLong(); read.issued.get() < count; ) {
        long request = read.issue();
        Chunk chunk = read.chunk(request);
        chunk.clocks[(int) (request % CHUNK)] = in.readLong();
        chunk.partitions[(int) (request % CHUNK)] = in.readInt();
      }
      return read;
    }
  }

  /** For an audit by another process. Call it once all traffic has ended. */
  public void write(Path file) throws IOException {
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      out.writeUTF(prefix);
      out.writeLong(sinceMicros);
      out.writeLong(count());
      out.writeLong(issued.get());
      for (long request = 0; request < issued.get(); request++) {
        Chunk chunk = chunk(request);
        out.writeLong(chunk.clocks[(int) (request % CHUNK)]);
        out.writeInt(chunk.partitions[(int) (request % CHUNK)]);
      }
    }
  }

  /** Makes another sender's writes part of the audit. */
  public void include(Acknowledgements other) {
    others.add(other);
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

  /** A restore has gone back to before this key's answer. */
  public void withdraw(String key) {
    int request = requestOf(key);
    chunk(request).partitions[request % CHUNK] = 0;
    acknowledged.decrement();
  }

  private int requestOf(String key) {
    return Integer.parseInt(key.substring(prefix.length()), RADIX);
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
    var own = new Audit(count(), count() - found.sum(), doubled.sum());
    return others.stream().map(other -> other.audit(stores)).reduce(own, Audit::plus);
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
          int request = requestOf(origin.idempotencyKey());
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
