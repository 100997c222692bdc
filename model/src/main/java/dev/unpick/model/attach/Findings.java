package dev.unpick.model.attach;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.unpick.model.Hashes;
import dev.unpick.model.Limits;
import dev.unpick.model.view.Change;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The wrong values that one replay has met. */
final class Findings {
  private static final int MOST_SHOWN = 20;

  private final String service;
  private final List<Change> wrong = new ArrayList<>();
  private int count;

  /** Of the cells that are not shown, so that a decision does not cover other values of them. */
  private long unshown;

  private String detail = "";

  Findings(String service) {
    this.service = service;
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** As {@code service.table.column}, of the first. */
  String subject() {
    Change first = wrong.getFirst();
    return first.table() + (first.field().equals(Change.EXISTS) ? "" : "." + first.field());
  }

  /** Says what it met, unless there is more to say. */
  Objection question(String subject, @Nullable String why, @Nullable String met) {
    String more =
        count > MOST_SHOWN ? ". It met %d wrong cells (%x)".formatted(count, unshown) : "";
    return new Objection(subject, requireNonNullElse(why, detail) + more, wrong, met);
  }

  void presence(RowChange row, boolean found, boolean right) {
    note(row, Change.EXISTS, BooleanNode.valueOf(found), BooleanNode.valueOf(right));
  }

  void value(RowChange row, Shape.Column column, @Nullable String found, @Nullable String right) {
    note(row, column.name(), json(column, found), json(column, right));
  }

  private static JsonNode json(Shape.Column column, @Nullable String value) {
    BigDecimal number = column.scale() == null ? null : CellChange.number(value);
    if (number != null && !Limits.isTooLong(number)) {
      return DecimalNode.valueOf(number);
    }
    return value == null ? NullNode.getInstance() : TextNode.valueOf(CellChange.unmarked(value));
  }

  private void note(RowChange row, String column, JsonNode found, JsonNode right) {
    if (count++ == 0) {
      detail =
          "It %s %s %s, which a repair has found to be wrong at that time"
              .formatted(
                  row.op() == RowChange.Op.REFER ? "wrote a row that refers to" : "wrote to",
                  row.table(),
                  row.key());
    }
    String table = service + "." + row.table();
    if (wrong.size() < MOST_SHOWN) {
      wrong.add(new Change(table, row.key(), column, found, right, false));
    } else {
      unshown = Hashes.of(unshown, table + row.key() + column + right);
    }
  }
}
