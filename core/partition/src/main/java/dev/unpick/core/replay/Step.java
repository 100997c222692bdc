package dev.unpick.core.replay;

import dev.unpick.core.history.HistoryView;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a cell differs from published history after one action, until the cell's next step.
 *
 * @param number the difference of a counter, or the address of a large value
 */
record Step(RowRef row, int cell, Kind kind, Value value, long number) {
  private static final List<Kind> KINDS = List.of(Kind.values());

  private static final RowRef NO_ROW = new RowRef(0, "");

  static final Codec<Step> CODEC =
      new Codec<>(
          (out, step) -> step.writeChange(out.row(step.row)), in -> readChange(in.row(), in));

  enum Kind {
    /** History and the draft set it alike, so it does not differ. */
    SAME,
    /** It has the value. */
    VALUE,
    /** It has the value at the address. */
    LARGE,
    /** The counter differs by the number more than it did. */
    ADD,
    /** The counter differs by the number, whatever it did before. */
    RESET
  }

  static Step of(RowRef row, int cell, Kind kind, long number) {
    return new Step(row, cell, kind, Value.Missing.ABSENT, number);
  }

  /** It has the form of {@link #CODEC}, with a blank for the row. */
  void writeWithoutRow(Encoder out) {
    writeChange(out.row(NO_ROW));
  }

  /** Reads a step of a known row, whether or not that was written. */
  static Step readOf(RowRef row, Decoder in) {
    var _ = in.row();
    return readChange(row, in);
  }

  private void writeChange(Encoder out) {
    out.number(cell).constant(kind).value(value).signed(number);
  }

  private static Step readChange(RowRef row, Decoder in) {
    return new Step(row, in.count(), in.constant(KINDS), in.value(), in.signed());
  }

  /** The value of a step that has one, in an epoch's draft. */
  Value valueIn(HistoryView history, long epoch) {
    return kind == Kind.LARGE ? history.blocks().value(epoch, number) : value;
  }

  static boolean differs(@Nullable Step step) {
    return step != null && step.kind != Kind.SAME;
  }
}
