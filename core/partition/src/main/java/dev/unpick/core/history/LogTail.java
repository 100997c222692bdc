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
import java.util.SortedMap;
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

  private record Numbers(long first, long last) {
    Numbers plus(Numbers other) {
      return new Numbers(Math.min(first, other.first), Math.max(last, other.last));
    }
  }

  /** From which action on there are calls or effects, and which serial numbers were issued. */
  private static final class Given {
    static final Codec<Given> CODEC = new Codec<>(Given::write, Given::read);

    /** A clock value, or 0. */
    long firstSender;

    final SortedMap<String, Numbers> serials = new TreeMap<>();

    boolean isEmpty() {
      return firstSender == 0 && serials.isEmpty();
    }

    void add(Given later) {
      firstSender = firstSender == 0 ? later.firstSender : firstSender;
      later.serials.forEach((sequence, more) -> serials.merge(sequence, more, Numbers::plus));
    }

    static void write(Encoder out, Given it) {
      out.number(it.firstSender)
          .map(it.serials, Encoder::text, (o, range) -> o.number(range.first).number(range.last));
    }

    static Given read(Decoder in) {
      var it = new Given();
      it.firstSender = in.number();
      it.serials.putAll(in.map(Decoder::text, i -> new Numbers(i.number(), i.number())));
      return it;
    }
  }

  /** An earlier leader's tail, and the batch and the clock value at which its log ends. */
  private record End(Given given, long batch, long clock, boolean isDoubted) {
    static void write(Encoder out, End it) {
      Given.write(out, it.given);
      out.number(it.batch).number(it.clock).flag(it.isDoubted);
    }

    static End read(Decoder in) {
      return new End(Given.read(in), in.number(), in.number(), in.flag());
    }
  }

  private final Staging staging;
  private final Register<Given> stored;
  private final Register<List<End>> ends;
  private final TreeMap<Long, Given> byBatch = new TreeMap<>();
  private boolean changed;

  public LogTail(Staging staging) {
    this.staging = staging;
    stored = staging.register(Spaces.PACKETS, Tables.Packets.LOG_TAIL, Given.CODEC, new Given());
    ends =
        staging.register(
            Spaces.PACKETS,
            Tables.Packets.LOG_ENDS,
            new Codec<>((out, all) -> out.list(all, End::write), in -> in.list(End::read)),
            List.of());
  }

  /** A new leader takes over a log that ends at a clock value. */
  public void takeOver(long clock) {
    if (!stored.get().isEmpty()) {
      var end = new End(stored.get(), staging.store().lastBatch(), clock, false);
      ends.setLazily(Stream.concat(Stream.of(end), ends.get().stream()).limit(ENDS_KEPT).toList());
      stored.setLazily(new Given());
    }
  }

  public void ran(Action action) {
    if (!action.run().effects().isEmpty() || !action.run().calls().isEmpty()) {
      Given open = open();
      open.firstSender = open.firstSender == 0 ? action.position().clock() : open.firstSender;
    }
  }

  void issued(String sequence, long number) {
    open().serials.merge(sequence, new Numbers(number, number), Numbers::plus);
  }

  private Given open() {
    changed = true;
    return byBatch.computeIfAbsent(staging.openBatch(), _ -> new Given());
  }

  /** Call it before each seal. It causes no batch. */
  public void flush() {
    while (!byBatch.isEmpty() && byBatch.firstKey() <= staging.committedBatch()) {
      byBatch.pollFirstEntry();
      changed = true;
    }
    if (changed) {
      var all = new Given();
      byBatch.values().forEach(all::add);
      stored.setLazily(all);
      changed = false;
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
        all.set(index, new End(end.given, batch, end.clock, true));
        ends.set(all);
        forEachSender(end, mayHaveRun);
      }
    }
  }

  private void forEachSender(End end, Consumer<Action> each) {
    for (long after = end.given.firstSender - 1; after >= 0 && after < end.clock; ) {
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
        .filter(end -> end.isDoubted && end.given.firstSender != 0)
        .anyMatch(end -> end.given.firstSender <= clock && clock <= end.clock);
  }

  /** The serial numbers that a history which was lost after a clock value may also have issued. */
  public List<String> numbersInDoubt(long afterClock) {
    return ends.get().stream()
        .filter(end -> end.isDoubted && end.clock >= afterClock)
        .flatMap(end -> end.given.serials.entrySet().stream())
        .map(it -> describe(it.getValue()) + " of " + it.getKey())
        .toList();
  }

  private static String describe(Numbers range) {
    return range.first == range.last
        ? "number " + range.first
        : "numbers %d to %d".formatted(range.first, range.last);
  }
}
