package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Limits;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Write;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Table;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A row as one execution sees it: its stored cells under the handler's own writes. */
final class ReplayRow implements Row {
  private final Table table;
  private final @Nullable Table owners;
  private final RowRef ref;
  private final Cells stored;
  private final @Nullable BiPredicate<Integer, Long> reaches;
  private final Runnable onOperation;
  private final IntConsumer onBytesRead;
  private final Set<Reads.Guard> guards = new LinkedHashSet<>();
  private long readMask;
  private long setMask;
  private long assigned;

  /** The values of the set cells, and the deltas of the others. */
  private Cells own = Cells.EMPTY;

  /**
   * Without the table as its owner has it, fields go by the numbers of their declaration.
   *
   * @param reaches whether a stored counter reaches a floor. A row that is looked up has no guards
   */
  ReplayRow(
      Table table,
      @Nullable Table owners,
      RowRef ref,
      Cells stored,
      @Nullable BiPredicate<Integer, Long> reaches,
      Runnable onOperation,
      IntConsumer onBytesRead) {
    this.table = table;
    this.owners = owners;
    this.ref = ref;
    this.stored = stored;
    this.reaches = reaches;
    this.onOperation = onOperation;
    this.onBytesRead = onBytesRead;
  }

  long readMask() {
    return readMask;
  }

  Cells valuesRead() {
    return stored.only(readMask);
  }

  Set<Reads.Guard> guards() {
    return guards;
  }

  /** Whether the handler has inserted or deleted it. */
  boolean isReplaced() {
    return setMask == Cells.ALL;
  }

  long replacedBytes() {
    return bytesOf(stored.only(setMask));
  }

  long writtenBytes() {
    return bytesOf(own);
  }

  /** What the whole row holds afterwards, or 0 if the handler has left it alone. */
  long savedBytes() {
    return write().isEmpty() ? 0 : bytesOf(stored) - replacedBytes() + writtenBytes();
  }

  private static long bytesOf(Cells cells) {
    return IntStream.range(0, cells.width()).mapToLong(cell -> cells.get(cell).textBytes()).sum();
  }

  Optional<Write> write() {
    long filled = own.differences(Cells.EMPTY);
    long emptied = isReplaced() ? assigned & ~filled : 0;
    long addMask = (filled & ~assigned & ~Cells.EXISTENCE) | emptied;
    return (setMask | addMask) == 0
        ? Optional.empty()
        : Optional.of(new Write(ref, setMask, addMask, own, stored.only(setMask), false));
  }

  private Value read(int cell) {
    if (Cells.has(setMask, cell)) {
      return own.get(cell);
    }
    onBytesRead.accept(0);
    int bytes = Cells.has(readMask, cell) ? 0 : stored.get(cell).textBytes();
    readMask |= Cells.bit(cell);
    onBytesRead.accept(bytes);
    long delta = own.get(cell).count();
    return delta == 0 ? stored.get(cell) : Value.ofCount(stored.get(cell).count() + delta);
  }

  private int cellOf(Field<?> field) {
    Execution.require(
        field.table().name().equals(table.name())
            && field.table().service().equals(table.service()),
        "a field of another table");
    if (owners == null || field.table().equals(owners)) {
      return field.number();
    }
    return owners
        .field(field.name())
        .filter(own -> own.type() == field.type())
        .orElseThrow()
        .number();
  }

  private int cellOfExistingRow(Field<?> field) {
    int cell = cellOf(field);
    if (!exists()) {
      throw new Rejection(table + " has no row " + ref.key());
    }
    return cell;
  }

  private int counterOfExistingRow(Field<?> field) {
    Execution.require(field.type() == Field.Type.COUNTER, "not a counter");
    return cellOfExistingRow(field);
  }

  @Override
  public String key() {
    return ref.key();
  }

  @Override
  public boolean exists() {
    onOperation.run();
    return read(0).equals(Value.Flag.TRUE);
  }

  @Override
  public <T> T get(Field<T> field) {
    return find(field)
        .orElseThrow(
            () ->
                new Rejection(
                    (read(0).equals(Value.Flag.TRUE)
                            ? field + " has no value in the row "
                            : table + " has no row ")
                        + ref.key()));
  }

  @Override
  public <T> Optional<T> find(Field<T> field) {
    int cell = cellOf(field);
    return exists() ? Optional.ofNullable(read(cell).as(field)) : Optional.empty();
  }

  @Override
  public boolean has(Field<?> field) {
    int cell = cellOf(field);
    return exists()
        && (field.type() == Field.Type.COUNTER || !read(cell).equals(Value.Missing.ABSENT));
  }

  @Override
  public Row insert() {
    delete();
    own = Cells.of(Value.Flag.TRUE);
    return this;
  }

  @Override
  public void delete() {
    onOperation.run();
    setMask = Cells.ALL;
    assigned = 0;
    own = Cells.EMPTY;
  }

  @Override
  public <T> Row set(Field<T> field, @Nullable T value) {
    return put(field, Value.of(field, value));
  }

  @Override
  public Row clear(Field<?> field) {
    return put(field, Value.Missing.ABSENT);
  }

  Row put(Field<?> field, Value value) {
    int cell = cellOfExistingRow(field);
    Execution.require(
        !(value instanceof Value.Text(String text)) || text.length() <= Limits.VALUE_CHARS,
        "a value that is too long");
    if (!CounterRange.includes(value.count())) {
      throw new Rejection("A counter would leave its range");
    }
    setMask |= Cells.bit(cell);
    assigned |= Cells.bit(cell);
    own = own.with(cell, value);
    return this;
  }

  @Override
  public Row add(Field<Long> counter, long delta) {
    int cell = counterOfExistingRow(counter);
    long sum = Math.addExact(own.get(cell).count(), delta);
    boolean fits =
        Cells.has(setMask, cell)
            ? CounterRange.includes(sum)
            : CounterRange.allows(sum, floor -> guard(cell, floor));
    if (!fits) {
      throw new Rejection("A counter would leave its range");
    }
    own = own.with(cell, Value.ofCount(sum));
    return this;
  }

  @Override
  public boolean atLeast(Field<Long> counter, long floor) {
    int cell = counterOfExistingRow(counter);
    long added = own.get(cell).count();
    return Cells.has(setMask, cell) ? added >= floor : guard(cell, floor - added);
  }

  private boolean guard(int cell, long floor) {
    boolean held = Objects.requireNonNull(reaches).test(cell, floor);
    guards.add(new Reads.Guard(ref, cell, floor, held));
    return held;
  }
}
