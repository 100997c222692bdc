package dev.unpick.core.history;

import dev.unpick.model.Hashes;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;

/** A counter, and the way in which some adds move it. */
public record Heading(RowRef row, int cell, boolean up) {
  public static final Codec<Heading> CODEC =
      new Codec<>(
          (out, it) -> out.row(it.row).number(it.cell).flag(it.up),
          in -> new Heading(in.row(), in.count(), in.flag()));

  public static Heading of(Add add) {
    return new Heading(add.row(), add.cell(), add.amount() > 0);
  }

  /** For the first runs that move it so, and may have been fixes by hand of any amount. */
  long term() {
    return Hashes.of(Terms.row(row), 2 * Long.SIZE + cell);
  }

  long mask() {
    return up ? 1 : 2;
  }
}
