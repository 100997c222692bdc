package dev.unpick.node.mcp;

import dev.unpick.client.RefusedException;
import dev.unpick.core.state.ReadSets;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.ReadSetCommand.Read;
import dev.unpick.model.api.Reply;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Bounds the bytes of all tasks' reads that one node holds at a time. Thread-safe. */
final class ReadsInMemory {
  /** Three groups send their copies, and a write carries one more. */
  private static final int COPIES = 4;

  static final int LARGEST = COPIES * ReadSets.MAX_BYTES;

  private static final int READS_AT_ONCE = 16;
  private static final int PATIENCE_SECONDS = 8;

  /** Principals share these by their hashes, so a crowd of them costs no table. */
  private static final int LINES = 1024;

  private static final int LINES_OF_A_GROUP = 61;

  private static final int SMALL_CHARS = 4096;

  private final Semaphore bytes;
  private final int mostOfReplies;
  private final Semaphore replies;

  /** One principal, with its delegates, has at most half of the room. */
  private final List<Semaphore> lines;

  /** By group, so that no outage holds up other reads. */
  private final Map<Integer, Readers> readers = new ConcurrentHashMap<>();

  /** They are counted, since a reply's size is known only once it has come. */
  private record Readers(Semaphore all, Map<Integer, Semaphore> lines) {
    Readers() {
      this(new Semaphore(2 * READS_AT_ONCE, true), new ConcurrentHashMap<>());
    }

    Semaphore of(String principal) {
      int line = Math.floorMod(Caller.rootOf(principal).hashCode(), LINES_OF_A_GROUP);
      return lines.computeIfAbsent(line, _ -> new Semaphore(READS_AT_ONCE, true));
    }
  }

  ReadsInMemory(long share) {
    int most = Math.clamp(share, 3 * LARGEST, Integer.MAX_VALUE);
    bytes = new Semaphore(most, true);
    mostOfReplies = most / 2;
    replies = new Semaphore(mostOfReplies);
    lines = Stream.generate(() -> new Semaphore(most / 2, true)).limit(LINES).toList();
  }

  /** A set's size is known only once it has come, so room for the largest is taken first. */
  <T> T using(String principal, Supplier<List<Read>> fetch, Function<List<Read>, T> use) {
    try (var own =
            new Room(
                lines.get(Math.floorMod(Caller.rootOf(principal).hashCode(), LINES)), LARGEST);
        var shared = new Room(bytes, LARGEST)) {
      List<Read> reads = fetch.get();
      int needed = Math.clamp(COPIES * reads.stream().mapToLong(Read::bytes).sum(), 0, LARGEST);
      own.keep(needed);
      shared.keep(needed);
      return use.apply(reads);
    }
  }

  /**
   * A reply for which there is no room is dropped at once, since it would hold that as it waited.
   */
  Reply reading(String principal, int group, Supplier<Reply> read, UnaryOperator<Reply> note) {
    Readers ofGroup = readers.computeIfAbsent(group, _ -> new Readers());
    try (var _ = new Room(ofGroup.of(principal), 1);
        var _ = new Room(ofGroup.all, 1)) {
      Reply reply = read.get();
      long chars =
          switch (reply) {
            case Reply.Read row -> row.chars();
            case Reply.Done done -> done.answer().length();
            default -> 0;
          };
      int needed = chars < SMALL_CHARS ? 0 : Math.clamp(2 * COPIES * chars, 0, mostOfReplies);
      if (!replies.tryAcquire(needed)) {
        throw new RefusedException(Problem.OVERLOADED, "Too much is being read here at once");
      }
      try {
        return note.apply(reply);
      } finally {
        replies.release(needed);
      }
    }
  }

  private static final class Room implements AutoCloseable {
    private final Semaphore from;
    private int held;

    Room(Semaphore from, int wanted) {
      held = wanted;
      this.from = from;
      try {
        if (from.tryAcquire(wanted, PATIENCE_SECONDS, TimeUnit.SECONDS)) {
          return;
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      throw new RefusedException(Problem.OVERLOADED, "Too many reads are being cited here at once");
    }

    void keep(int some) {
      from.release(held - some);
      held = some;
    }

    @Override
    public void close() {
      keep(0);
    }
  }
}
