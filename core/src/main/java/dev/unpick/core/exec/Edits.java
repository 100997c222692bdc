package dev.unpick.core.exec;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.JsonValues;
import dev.unpick.model.Limits;
import dev.unpick.model.Value;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.history.EditInput;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The built-in handler of direct edits. */
public final class Edits {
  private Edits() {}

  /** Throws an {@link IllegalArgumentException} that names an unknown name or a wrong type. */
  public static Program.Edit compile(Catalog release, int partition, EditInput edit) {
    Deployment service = release.ofPartition(partition);
    Table table = service.table(service.tableNumberOrThrow(edit.table()));
    long mask = 0;
    Cells values = Cells.EMPTY;
    ObjectNode fields = edit.fields();
    if (fields != null) {
      for (var member : fields.properties()) {
        Field<?> field = fieldOrThrow(table, member.getKey());
        mask |= Cells.bit(field.number());
        values = values.with(field.number(), JsonValues.fromJson(field, member.getValue()));
      }
    }
    for (String name : Objects.requireNonNullElse(edit.clear(), List.<String>of())) {
      int cell = fieldOrThrow(table, name).number();
      if (fields != null && fields.has(name)) {
        throw new IllegalArgumentException("The edit both sets and clears " + name);
      }
      mask |= Cells.bit(cell);
    }
    if (edit.kind() == EditInput.Kind.DELETE && mask != 0) {
      throw new IllegalArgumentException("A delete takes no fields");
    }
    return new Program.Edit(
        release, edit.kind(), table, KeyReader.checkRowKey(edit.key()), mask, values);
  }

  /** For new values only: an edit from before its table was closed to them is still replayed. */
  public static void checkAllowed(Program.Edit edit) {
    if (edit.table().isHandlersOnly()) {
      throw new Refusal(Problem.FORBIDDEN, "Only handlers write " + edit.table());
    }
  }

  /** For a new edit, which would otherwise be recorded as a failure of this handler. */
  public static void checkDecimals(Program.Edit edit) {
    for (Field<?> field : edit.table().fields()) {
      if (edit.values().get(field.number()) instanceof Value.Decimal(BigDecimal number)
          && Limits.isTooLong(number)) {
        throw new Refusal(
            Problem.TOO_LARGE,
            "%s may have at most %d digits".formatted(field, Limits.DECIMAL_DIGITS));
      }
    }
  }

  /**
   * A whole-row save, as a set of only the fields that differ from what its author read. That is
   * the latest read of all that is saved. A field that was read again since may have its new value.
   * One that the author has edited since is compared with what those edits may have {@code left}.
   */
  public static EditInput narrow(Program.Edit save, List<Receipt> reads, List<Cells> left) {
    if (reads.isEmpty()) {
      throw new IllegalArgumentException("Saving a whole row needs the receipt from reading it");
    }
    Receipt read =
        reads.stream()
            .filter(each -> (save.mask() & ~each.mask()) == 0)
            .max(Comparator.comparingLong(Receipt::clock))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "The receipt does not cover every field that is saved"));
    long changed = 0;
    var cleared = new ArrayList<String>();
    for (Field<?> field : save.table().fields()) {
      int cell = field.number();
      if (!Cells.has(read.mask(), cell)) {
        continue;
      }
      Value saved = save.values().get(cell);
      boolean edited =
          left.stream().anyMatch(row -> !isSame(row.get(cell), read.values().get(cell)));
      boolean differs =
          edited
              ? left.stream().anyMatch(row -> isChange(field, row.get(cell), saved))
              : reads.stream()
                  .filter(each -> each.clock() >= read.clock() && Cells.has(each.mask(), cell))
                  .allMatch(each -> isChange(field, each.values().get(cell), saved));
      if (differs) {
        changed |= Cells.bit(cell);
        if (!Cells.has(save.mask(), cell)) {
          cleared.add(field.name());
        }
      } else {
        requireOneMeaning(field, saved, read, reads, left);
      }
    }
    ObjectNode fields = JsonValues.fields(save.table(), save.values(), changed & save.mask());
    return new EditInput(
        EditInput.Kind.SET,
        save.table().name(),
        save.key(),
        fields,
        cleared.isEmpty() ? null : cleared);
  }

  /**
   * For a field that is not written. If it was read again with another value, an earlier one may be
   * meant to be put back, or may only be left over in the author's copy of the row.
   */
  private static void requireOneMeaning(
      Field<?> field, Value saved, Receipt whole, List<Receipt> reads, List<Cells> left) {
    int cell = field.number();
    List<Value> seen =
        reads.stream()
            .filter(each -> each.clock() >= whole.clock() && Cells.has(each.mask(), cell))
            .sorted(Comparator.comparingLong(Receipt::clock))
            .map(each -> each.values().get(cell))
            .toList();
    boolean readsDiffer = seen.stream().anyMatch(value -> !isSame(value, seen.getLast()));
    boolean isLatest =
        isSame(seen.getLast(), saved)
            && left.stream().allMatch(row -> isSame(row.get(cell), saved));
    if (readsDiffer && !isLatest) {
      throw new IllegalArgumentException(
          ("%s has been read with different values, so this save may or may not mean to change it."
                  + " Read the whole row again, or set the field")
              .formatted(field));
    }
  }

  /**
   * Many JSON parsers hold numbers as doubles, and send 99.90 back as 99.9. If that were a write,
   * the saver would become the author of a wrong price, and no repair would take it back. A number
   * that has lost digits on that trip may or may not be meant, so it is refused.
   */
  private static boolean isChange(Field<?> field, Value read, Value saved) {
    if (isSame(read, saved)) {
      return false;
    }
    BigDecimal before = number(read);
    BigDecimal after = number(saved);
    if (before == null || after == null) {
      return true;
    }
    double rounded = before.doubleValue();
    if (Double.isFinite(rounded) && BigDecimal.valueOf(rounded).compareTo(after) == 0) {
      throw new IllegalArgumentException(
          ("%s was read as %s and is saved as %s, its nearest floating-point number. Parse numbers"
                  + " exactly, or set only the fields that you mean to change")
              .formatted(field, before, after));
    }
    return true;
  }

  private static boolean isSame(Value one, Value other) {
    BigDecimal first = number(one);
    BigDecimal second = number(other);
    return (first == null || second == null) ? one.equals(other) : first.compareTo(second) == 0;
  }

  private static @Nullable BigDecimal number(Value value) {
    return switch (value) {
      case Value.Decimal decimal -> decimal.value();
      case Value.Whole whole -> BigDecimal.valueOf(whole.value());
      case Value.Count count -> BigDecimal.valueOf(count.value());
      default -> null;
    };
  }

  public static Field<?> fieldOrThrow(Table table, String name) {
    return table
        .field(name)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "%s has no field %s. It has: %s"
                        .formatted(
                            table, name, table.fields().stream().map(Field::name).toList())));
  }

  static void apply(Program.Edit edit, OwnRow row) {
    switch (edit.kind()) {
      case INSERT -> {
        if (row.exists()) {
          throw new Rejection(edit.table() + " already has a row " + edit.key());
        }
        row.insert();
      }
      case DELETE -> {
        row.requireExistence();
        row.delete();
      }
      case UPSERT -> row.upsert();
      case SET, SAVE -> row.requireExistence();
    }
    for (long rest = edit.mask(); rest != 0; rest &= rest - 1) {
      row.write(Cells.first(rest), edit.values().get(Cells.first(rest)));
    }
  }
}
