package dev.unpick.core.replay;

import dev.unpick.core.replay.RemoteValues.Assignment;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One cell of another partition, perhaps with an assignment to it. Only the cell counts when two
 * are compared. It is kept encoded, since a large repair holds one for most of its notices, and a
 * collection would copy a dozen objects for each.
 */
public final class RemoteCell {
  /** Only for those with an assignment. */
  public static final Codec<RemoteCell> CODEC =
      new Codec<>(
          (out, cell) -> out.append(cell.bytes), in -> of(Assignment.CODEC.reader().apply(in)));

  private final byte[] bytes;

  /** Where the number of the cell is, which follows its partition and its row. */
  private final int numberAt;

  private final int hash;

  private RemoteCell(int partition, RowRef row, int cell, @Nullable Assignment said) {
    Encoder out = new Encoder().number(partition).row(row);
    numberAt = out.size();
    bytes = said == null ? out.number(cell).toBytes() : Assignment.CODEC.encode(said, out);
    hash = (row.hashCode() * 31 + cell) * 31 + partition;
  }

  static RemoteCell of(int partition, RowRef row, int cell) {
    return new RemoteCell(partition, row, cell, null);
  }

  public static RemoteCell of(Assignment said) {
    return new RemoteCell(said.partition(), said.row(), said.cell(), said);
  }

  /** The one that it was made of. */
  public Assignment assignment() {
    return Assignment.CODEC.decode(bytes);
  }

  /** Its partition, row and number. */
  byte[] name() {
    byte[] name = Arrays.copyOf(bytes, numberAt + 1);
    name[numberAt] = (byte) number();
    return name;
  }

  private int number() {
    return bytes[numberAt] % Assignment.ADDRESSED;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RemoteCell that
        && number() == that.number()
        && Arrays.equals(bytes, 0, numberAt, that.bytes, 0, that.numberAt);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
