package dev.unpick.core.exec;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.JsonValues;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.history.EditInput;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The built-in handler of direct edits. */
public final class Edits {
  private Edits() {}

  /** Throws an {@link IllegalArgumentException} that names an unknown name or a wrong type. */
  public static Program.Edit compile(Deployment service, EditInput edit) {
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
    return new Program.Edit(edit.kind(), table, KeyReader.checkRowKey(edit.key()), mask, values);
  }

  /** A whole-row save, as a set of only the fields that differ from what its author read. */
  public static EditInput narrow(Program.Edit save, Receipt read) {
    if ((save.mask() & ~read.mask()) != 0) {
      throw new IllegalArgumentException("The receipt does not cover every field that is saved");
    }
    long changed = save.values().differences(read.values()) & read.mask();
    var cleared = new ArrayList<String>();
    for (Field<?> field : save.table().fields()) {
      if (Cells.has(changed & ~save.mask(), field.number())) {
        cleared.add(field.name());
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
      case SET, SAVE -> row.requireExistence();
    }
    for (long rest = edit.mask(); rest != 0; rest &= rest - 1) {
      row.write(Cells.first(rest), edit.values().get(Cells.first(rest)));
    }
  }
}
