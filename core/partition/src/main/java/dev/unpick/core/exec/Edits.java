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
        release, edit.kind(), table, Limits.checkRowKey(edit.key()), mask, values);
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
   * One that the author has edited since is compared with what those edits may have {@code left},
   * unless it was {@code reread} after them.
   */
  public static EditInput narrow(
      Program.Edit save, List<Receipt> reads, List<Cells> left, List<String> reread) {
    if (reads.isEmpty()) {
      throw new IllegalArgumentException("Saving a whole row needs the receipt from reading it");
    }
    List<Receipt> covering =
        reads.stream().filter(each -> (save.mask() & ~each.mask()) == 0).toList();
    Receipt read =
        covering.stream()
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
        // A copy from a wider read had this value, so leaving it out may be meant as a clear.
        if (covering.stream()
            .anyMatch(
                each ->
                    Cells.has(each.mask(), cell)
                        && !isSame(each.values().get(cell), save.values().get(cell)))) {
          requireReadByAll(field, covering);
        }
        continue;
      }
      List<Value> later =
          reads.stream()
              .filter(each -> each.clock() >= read.clock() && Cells.has(each.mask(), cell))
              .filter(each -> !each.equals(read))
              .sorted(Comparator.comparingLong(Receipt::clock))
              .map(each -> each.values().get(cell))
              .toList();
      List<Value> own = left.stream().map(row -> row.get(cell)).toList();
      if (isMeant(
          field,
          save.values().get(cell),
          read.values().get(cell),
          own,
          later,
          reread.contains(field.name()))) {
        changed |= Cells.bit(cell);
        if (!Cells.has(save.mask(), cell)) {
          requireReadByAll(field, covering);
          cleared.add(field.name());
        }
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

  /** A save may be a copy from any read that covers it, and so lack a field that it never had. */
  private static void requireReadByAll(Field<?> field, List<Receipt> covering) {
    if (!covering.stream().allMatch(each -> Cells.has(each.mask(), field.number()))) {
      throw new IllegalArgumentException(
          ("The row has been read both with and without %s, so this save may or may not mean to"
                  + " clear it. Include that field to keep it, or set and clear the fields that you"
                  + " mean")
              .formatted(field));
    }
  }

  /**
   * Whether a saved value is a change. One that a later read has overtaken may be meant to be put
   * back, or may only be left over in the author's copy of the row, so it is refused.
   *
   * @param own what the author's saves may have left, if there were any
   * @param later the values that it has read since the whole row
   * @param reread whether the last of those is newer than its saves
   */
  private static boolean isMeant(
      Field<?> field, Value saved, Value read, List<Value> own, List<Value> later, boolean reread) {
    if (!own.isEmpty() && (later.isEmpty() || !reread)) {
      return own.stream().anyMatch(value -> isChange(field, value, saved));
    }
    List<Value> seen = new ArrayList<>(own.isEmpty() ? List.of(read) : own);
    seen.addAll(later);
    if (seen.stream().allMatch(value -> isChange(field, value, saved))) {
      return true;
    }
    if (!isSame(seen.getLast(), saved)) {
      throw new IllegalArgumentException(
          ("%s has been read with different values, so this save may or may not mean to change it."
                  + " Read the whole row again, or set the field")
              .formatted(field));
    }
    return false;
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
