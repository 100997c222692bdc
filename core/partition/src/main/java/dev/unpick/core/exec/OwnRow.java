package dev.unpick.core.exec;

import static dev.unpick.model.Value.Missing.ABSENT;

import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.Limits;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Write;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row of the action's own key, with the action's writes on top of what the source has. */
final class OwnRow extends ReadRow implements Row {
  /** The values of set cells, and the deltas of added ones. */
  private final Value[] written;

  private long setMask;

  /** The cells that were given a value since the row was last inserted or deleted. */
  private long givenMask;

  OwnRow(Execution execution, Deployment owner, Table table, RowRef row) {
    super(execution, owner, table, row);
    written = new Value[table.fields().size() + 1];
    Arrays.fill(written, ABSENT);
  }

  @Override
  Value fetch(int cell) {
    return execution.ask(source -> source.cell(row, cell));
  }

  @Override
  Value value(int cell) {
    return Cells.has(setMask, cell) ? written[cell] : super.value(cell).plus(written[cell].count());
  }

  boolean isReplaced() {
    return setMask == Cells.ALL;
  }

  @Override
  public Row insert() {
    delete();
    written[0] = Value.Flag.TRUE;
    return this;
  }

  @Override
  public void delete() {
    execution.step();
    Arrays.fill(written, ABSENT);
    setMask = Cells.ALL;
    givenMask = 0;
  }

  @Override
  public <T> Row set(Field<T> field, @Nullable T value) {
    return write(cellOf(field), Value.of(field, value));
  }

  @Override
  public Row clear(Field<?> field) {
    return write(cellOf(field), ABSENT);
  }

  Row write(int cell, Value value) {
    requireExistence();
    switch (value) {
      case Value.Text text -> execution.output(limited(text.value()));
      case Value.Binary binary -> execution.output(limited(binary.base64()));
      case Value.Decimal(BigDecimal number) when Limits.isTooLong(number) ->
          throw new IllegalArgumentException(
              "A decimal has at most " + Limits.DECIMAL_DIGITS + " digits");
      case Value.Count(long count) when isBeyond(count, Limits.COUNTER) -> throw outOfRange();
      default -> {}
    }
    written[cell] = value;
    setMask |= Cells.bit(cell);
    givenMask |= Cells.bit(cell);
    return this;
  }

  private static String limited(String value) {
    if (value.length() > Limits.VALUE_CHARS) {
      throw new IllegalArgumentException(
          "A value has at most " + Limits.VALUE_CHARS + " characters");
    }
    return value;
  }

  @Override
  public Row add(Field<Long> counter, long delta) {
    int cell = counterOf(counter);
    long own = Math.addExact(written[cell].count(), delta);
    if (isBeyond(own, Limits.UNCHECKED_ADD) && !fits(cell, own)) {
      throw outOfRange();
    }
    written[cell] = Value.ofCount(own);
    return this;
  }

  /** It asks through a guard, so that a repair that changes the answer runs the action again. */
  private boolean fits(int cell, long own) {
    if (Cells.has(setMask, cell)) {
      return !isBeyond(own, Limits.COUNTER);
    }
    return own > 0
        ? !execution.guard(row, cell, Limits.COUNTER - own + 1)
        : execution.guard(row, cell, -Limits.COUNTER - own);
  }

  private static boolean isBeyond(long count, long limit) {
    return count > limit || count < -limit;
  }

  private static Rejection outOfRange() {
    return new Rejection("A counter must stay between -10^18 and 10^18");
  }

  @Override
  public boolean atLeast(Field<Long> counter, long floor) {
    int cell = counterOf(counter);
    long own = written[cell].count();
    return Cells.has(setMask, cell)
        ? own >= floor
        : execution.guard(row, cell, Math.subtractExact(floor, own));
  }

  private int counterOf(Field<Long> counter) {
    int cell = cellOf(counter);
    if (counter.type() != Field.Type.COUNTER) {
      throw new IllegalArgumentException(counter + " is not a counter");
    }
    requireExistence();
    return cell;
  }

  long replacedBytes(Source source) {
    long bytes = 0;
    long fields = setMask & Cells.below(written.length) & ~Cells.EXISTENCE;
    for (; fields != 0; fields &= fields - 1) {
      int cell = Cells.first(fields);
      Field.Type type = table.fields().get(cell - 1).type();
      if (type == Field.Type.TEXT || type == Field.Type.BYTES) {
        bytes += source.replaced(row, cell).textBytes();
      }
    }
    return bytes;
  }

  void addReadsTo(List<Reads.Local> reads) {
    if (readMask != 0) {
      reads.add(new Reads.Local(row, readMask, readValues()));
    }
  }

  /** Before-images are added when the write is saved or published. */
  void addWriteTo(List<Write> writes) {
    long addMask = 0;
    for (int cell = 1; cell < written.length; cell++) {
      boolean noted =
          Cells.has(givenMask, cell)
              ? isReplaced() && written[cell].equals(ABSENT)
              : written[cell].count() != 0;
      addMask |= noted ? Cells.bit(cell) : 0;
    }
    if ((setMask | addMask) != 0) {
      writes.add(new Write(row, setMask, addMask, Cells.of(written.clone()), Cells.EMPTY, false));
    }
  }
}
