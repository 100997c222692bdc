package dev.unpick.core.history;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.StoreReader;
import dev.unpick.model.store.Tables;
import java.util.Objects;

/**
 * What repairs have done to each row's counters. A live add notes the value that it found, and a
 * guard how far it was from flipping. Repairs never rewrite those notes, which would be work
 * outside their closures. Instead they mark the row.
 */
public final class CounterMarks {
  private static final Codec<Mark> CODEC =
      new Codec<>((out, mark) -> out.number(mark.clock).number(mark.swing), CounterMarks::read);

  private final StateTable<RowRef, Mark> marks;

  /**
   * The notes of actions after the clock value are right.
   *
   * @param swing a bound on how far earlier ones are out; the greatest long is no bound at all
   */
  public record Mark(long clock, long swing) {
    static final Mark NONE = new Mark(0, 0);

    public Mark plus(long laterClock, long moreSwing) {
      return new Mark(Math.max(clock, laterClock), widen(swing, moreSwing));
    }

    /** How far the notes from a position on may be out. */
    public long swingFrom(Position position) {
      return position.clock() > clock ? 0 : swing;
    }
  }

  public CounterMarks(Staging staging) {
    marks = staging.table(Spaces.POSTINGS, Tables.Postings.COUNTER_MARKS, Keys::of, CODEC);
  }

  public static long widen(long swing, long more) {
    return swing + more < 0 ? Long.MAX_VALUE : swing + more;
  }

  public void put(RowRef row, Mark mark) {
    marks.put(row, mark);
  }

  Mark of(RowRef row) {
    return Objects.requireNonNullElse(marks.get(row), Mark.NONE);
  }

  static Mark of(StoreReader store, RowRef row) {
    byte[] bytes =
        store.get(Spaces.POSTINGS, Staging.tagged(Tables.Postings.COUNTER_MARKS, Keys.of(row)));
    return bytes == null ? Mark.NONE : CODEC.decode(bytes);
  }

  /**
   * Format 1 kept the latest epoch's share apart: its number, first clock, last clock and swing.
   */
  private static Mark read(Decoder in) {
    var mark = new Mark(in.number(), in.number());
    if (!in.hasMore()) {
      return mark;
    }
    in.number();
    in.number();
    return mark.plus(in.number(), in.number());
  }
}
