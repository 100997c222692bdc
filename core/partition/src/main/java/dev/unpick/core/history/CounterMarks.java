package dev.unpick.core.history;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.StoreReader;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What repairs have done to each row's counters. A live add notes the value that it found, and a
 * guard how far it was from flipping. Repairs never rewrite those notes, which would be work
 * outside their closures. Instead they mark the row, with how far each has moved its counters when.
 */
public final class CounterMarks {
  /** Where earlier formats have a clock value. */
  private static final long WITH_LAYERS = 1;

  private static final Codec<Mark> CODEC = new Codec<>(CounterMarks::write, CounterMarks::read);

  /** Each switch of the row rewrites its mark. So longer shifts lie apart, and the oldest go. */
  private static final int INLINE_BYTES = 64;

  private static final int MOST_LAYERS = 1024;

  private final Staging staging;
  private final StateTable<RowRef, Mark> marks;
  private long horizon;

  /** One {@link CounterShift}, which outdates the notes up to the clock value of its switch. */
  private static final class Layer {
    final int cell;
    final long through;

    /** Tells a row's layers of one clock value apart. */
    final long number;

    final List<Long> starts;

    /** Its only page, if that is short. */
    final byte @Nullable [] inline;

    Layer(int cell, long through, long number, List<Long> starts, byte @Nullable [] inline) {
      this.cell = cell;
      this.through = through;
      this.number = number;
      this.starts = starts;
      this.inline = inline;
    }

    byte[] keyOf(RowRef row, int page) {
      return new Encoder().fixed(through).row(row).number(number).count(page).toBytes();
    }

    /** Empty if the page has expired, or is not committed yet. */
    OptionalLong shiftAt(long clock, RowRef row, StoreReader store) {
      int page = starts.size() - 1;
      while (page >= 0 && starts.get(page) > clock) {
        page--;
      }
      if (page < 0) {
        return OptionalLong.of(0);
      }
      byte[] steps = inline != null ? inline : store.get(Spaces.COUNTER_SHIFTS, keyOf(row, page));
      return steps == null
          ? OptionalLong.empty()
          : OptionalLong.of(CounterShift.at(clock, starts.get(page), steps));
    }

    static void write(Encoder out, Layer it) {
      out.count(it.cell).number(it.through).number(it.number).list(it.starts, Encoder::number);
      out.optional(it.inline, Encoder::bytes);
    }

    static Layer read(Decoder in) {
      return new Layer(
          in.count(),
          in.number(),
          in.number(),
          in.list(Decoder::number),
          in.optional(Decoder::bytes));
    }
  }

  /** One row's. */
  public static final class Mark {
    static final Mark NONE = new Mark(0, 0, 0, List.of());

    private final long clock;

    /** A bound on how far the notes are out. The greatest long is no bound at all. */
    private final long swing;

    /** The notes up to this are out by more than the layers say. */
    private final long unknownThrough;

    /** Oldest first. */
    private final List<Layer> layers;

    private Mark(long clock, long swing, long unknownThrough, List<Layer> layers) {
      this.clock = clock;
      this.swing = swing;
      this.unknownThrough = unknownThrough;
      this.layers = layers;
    }

    /** The notes of actions after this clock value are right. */
    public long clock() {
      return clock;
    }

    /** How far the notes from a position on may be out. */
    public long swingFrom(Position position) {
      return position.clock() > clock ? 0 : swing;
    }

    /** What to add to a live action's note of a counter, if that is known. */
    OptionalLong correction(RowRef row, int cell, long noted, StoreReader store) {
      if (noted <= unknownThrough) {
        return OptionalLong.empty();
      }
      long sum = 0;
      for (Layer layer : layers) {
        if (layer.cell == cell && noted <= layer.through) {
          OptionalLong shift = layer.shiftAt(noted, row, store);
          if (shift.isEmpty()) {
            return shift;
          }
          sum += shift.getAsLong();
        }
      }
      return OptionalLong.of(sum);
    }
  }

  public CounterMarks(Staging staging) {
    this.staging = staging;
    marks = staging.table(Spaces.POSTINGS, Tables.Postings.COUNTER_MARKS, Keys::of, CODEC);
  }

  public static long widen(long swing, long more) {
    return swing + more < 0 ? Long.MAX_VALUE : swing + more;
  }

  /**
   * Some of a row's counters get their repaired values, after the action at a clock value.
   *
   * @param swing a bound on how far any of them has moved
   */
  public void switched(RowRef row, long clock, long swing, List<CounterShift> shifts) {
    Mark before = of(row);
    var layers = new ArrayList<>(before.layers);
    for (CounterShift shift : shifts) {
      layers.add(store(row, clock, layers.isEmpty() ? 0 : layers.getLast().number + 1, shift));
    }
    long unknownThrough = before.unknownThrough;
    while (layers.size() > MOST_LAYERS
        || (!layers.isEmpty() && layers.getFirst().through < horizon)) {
      unknownThrough = Math.max(unknownThrough, layers.removeFirst().through);
    }
    marks.put(
        row,
        new Mark(
            Math.max(before.clock, clock), widen(before.swing, swing), unknownThrough, layers));
  }

  private Layer store(RowRef row, long clock, long number, CounterShift shift) {
    List<byte[]> pages = shift.pages();
    boolean isShort = pages.size() == 1 && pages.getFirst().length <= INLINE_BYTES;
    var layer =
        new Layer(shift.cell(), clock, number, shift.starts(), isShort ? pages.getFirst() : null);
    for (int page = 0; !isShort && page < pages.size(); page++) {
      staging.put(Spaces.COUNTER_SHIFTS, layer.keyOf(row, page), pages.get(page));
    }
    return layer;
  }

  /** The actions before a clock value have expired. */
  public void expireBefore(long clock) {
    horizon = clock;
    staging.clearBelow(Spaces.COUNTER_SHIFTS, new Encoder().fixed(clock).toBytes());
  }

  /** As {@link Sweeper.Swept}. A mark corrects no note after its clock value. */
  byte @Nullable [] sweep(byte[] from, int limit, long expiredBefore) {
    char tag = Tables.Postings.COUNTER_MARKS;
    return marks.visitPage(
        from.length == 0 ? new byte[] {(byte) tag} : from,
        new byte[] {(byte) (tag + 1)},
        limit,
        found -> {
          if (found.value().clock < expiredBefore) {
            marks.put(Keys.row(Staging.untagged(found.key())), null);
          }
        });
  }

  Mark of(RowRef row) {
    return Objects.requireNonNullElse(marks.get(row), Mark.NONE);
  }

  static Mark of(StoreReader store, RowRef row) {
    byte[] bytes =
        store.get(Spaces.POSTINGS, Staging.tagged(Tables.Postings.COUNTER_MARKS, Keys.of(row)));
    return bytes == null ? Mark.NONE : CODEC.decode(bytes);
  }

  private static void write(Encoder out, Mark mark) {
    out.number(WITH_LAYERS).number(mark.clock).number(mark.swing).number(mark.unknownThrough);
    out.list(mark.layers, Layer::write);
  }

  /**
   * Formats up to 5 have only the clock value and the swing. Format 1 kept the latest epoch's share
   * apart: its number, first clock, last clock and swing.
   */
  private static Mark read(Decoder in) {
    long clock = in.number();
    if (clock == WITH_LAYERS) {
      return new Mark(in.number(), in.number(), in.number(), in.list(Layer::read));
    }
    long swing = in.number();
    if (in.hasMore()) {
      in.number();
      in.number();
      clock = Math.max(clock, in.number());
      swing = widen(swing, in.number());
    }
    return new Mark(clock, swing, clock, List.of());
  }
}
