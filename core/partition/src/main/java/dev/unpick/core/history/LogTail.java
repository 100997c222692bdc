package dev.unpick.core.history;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What a leader has given out in batches that it does not know to be committed. If it had been
 * replaced by then, its successor may have done the same things. An election drops such batches,
 * but a resume commits all that its survivor has, and cannot tell.
 */
public final class LogTail {
  /** A peer may show only some elections later that one of these was a replaced leader's. */
  private static final int ENDS_KEPT = 8;

  /** An earlier leader's tail, and the batch and the clock value at which its log ends. */
  private record End(long firstSender, long batch, long clock, boolean isDoubted) {
    static void write(Encoder out, End it) {
      out.number(it.firstSender).number(it.batch).number(it.clock).flag(it.isDoubted);
    }

    static End read(Decoder in) {
      return new End(in.number(), in.number(), in.number(), in.flag());
    }
  }

  private final Staging staging;

  /** The clock value of the first action in the tail that has calls or effects, or 0. */
  private final Register<Long> firstSender;

  private final Register<List<End>> ends;
  private final TreeMap<Long, Long> firstByBatch = new TreeMap<>();

  public LogTail(Staging staging) {
    this.staging = staging;
    firstSender = staging.register(Spaces.PACKETS, Tables.Packets.LOG_TAIL, Codec.NUMBER, 0L);
    ends =
        staging.register(
            Spaces.PACKETS,
            Tables.Packets.LOG_ENDS,
            new Codec<>((out, all) -> out.list(all, End::write), in -> in.list(End::read)),
            List.of());
  }

  /** A new leader takes over a log that ends at a clock value. */
  public void takeOver(long clock) {
    if (firstSender.get() != 0) {
      var end = new End(firstSender.get(), staging.store().lastBatch(), clock, false);
      ends.setLazily(Stream.concat(Stream.of(end), ends.get().stream()).limit(ENDS_KEPT).toList());
      firstSender.setLazily(0L);
    }
  }

  public void ran(Action action) {
    if (!action.run().effects().isEmpty() || !action.run().calls().isEmpty()) {
      firstByBatch.putIfAbsent(staging.openBatch(), action.position().clock());
    }
  }

  /** Call it before each seal. It causes no batch. */
  public void flush() {
    while (!firstByBatch.isEmpty() && firstByBatch.firstKey() <= staging.committedBatch()) {
      firstByBatch.pollFirstEntry();
    }
    long first = firstByBatch.isEmpty() ? 0 : firstByBatch.firstEntry().getValue();
    if (first != firstSender.get()) {
      firstSender.setLazily(first);
    }
  }

  /**
   * The log that ended with a batch may be a replaced leader's. Unless that is known already, gives
   * each of its last actions whose effects may have left under another.
   */
  public void doubt(long batch, Consumer<Action> mayHaveRun) {
    var all = new ArrayList<>(ends.get());
    for (int index = 0; index < all.size(); index++) {
      End end = all.get(index);
      if (end.batch == batch && !end.isDoubted) {
        all.set(index, new End(end.firstSender, batch, end.clock, true));
        ends.set(all);
        forEachSender(end, mayHaveRun);
      }
    }
  }

  private void forEachSender(End end, Consumer<Action> each) {
    for (long after = end.firstSender - 1; after < end.clock; ) {
      List<byte[]> next = staging.store().records(after, Quota.page(1));
      Action action = next.isEmpty() ? null : HistoryCodec.ACTION.decode(next.getFirst());
      if (action == null || action.position().clock() > end.clock) {
        return;
      }
      each.accept(action);
      after = action.position().clock();
    }
  }

  /** Whether the action at a clock value may also have run under a leader that is lost. */
  public boolean isInDoubt(long clock) {
    return ends.get().stream()
        .filter(End::isDoubted)
        .anyMatch(end -> end.firstSender <= clock && clock <= end.clock);
  }
}
