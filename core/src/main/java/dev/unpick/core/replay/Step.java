package dev.unpick.core.replay;

import dev.unpick.core.history.HistoryView;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a cell differs from published history after one action, until the cell's next step.
 *
 * @param number the difference of a counter, or the address of a large value
 */
record Step(RowRef row, int cell, Kind kind, Value value, long number) {
  private static final List<Kind> KINDS = List.of(Kind.values());

  static final Codec<Step> CODEC =
      new Codec<>(
          (out, s) ->
              out.row(s.row).number(s.cell).constant(s.kind).value(s.value).signed(s.number),
          in -> new Step(in.row(), in.count(), in.constant(KINDS), in.value(), in.signed()));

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

  /** The value of a step that has one, in an epoch's draft. */
  Value valueIn(HistoryView history, long epoch) {
    return kind == Kind.LARGE ? history.blocks().value(epoch, number) : value;
  }

  static boolean differs(@Nullable Step step) {
    return step != null && step.kind != Kind.SAME;
  }
}
