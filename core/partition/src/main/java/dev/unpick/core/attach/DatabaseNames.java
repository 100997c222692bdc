package dev.unpick.core.attach;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.unpick.core.history.Rows;
import dev.unpick.model.Cells;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.api.Query;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Shape;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.Change;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Translates between the {@link CellTable} and the database's own tables, keys and columns. */
public record DatabaseNames(String service, Rows rows) {
  private static final int SHAPES_PER_SCAN = 256;

  /** A cell's two values, given as JSON of the generic table. */
  public Change change(
      RowRef row, int cell, @Nullable JsonNode before, @Nullable JsonNode after, boolean delta) {
    CellTable.Page page = CellTable.Page.parse(row.key());
    Shape shape = requireNonNull(shape(Attached.shapeKey(page.row().table())));
    Shape.Column column =
        cell <= CellTable.PRESENT
            ? new Shape.Column(0, Change.EXISTS, null)
            : shape.columns().stream()
                .filter(each -> each.slot() == page.slotOf(cell))
                .findFirst()
                .orElseThrow();
    boolean beside = CellTable.isText(cell) && column.scale() != null && column.scale() >= 0;
    return new Change(
        service + "." + shape.name(),
        page.row().key(),
        column.name(),
        beside ? uncounted(before, column) : shown(before, column),
        beside ? uncounted(after, column) : shown(after, column),
        delta);
  }

  /** What a number's text adds to its counter. */
  private static @Nullable JsonNode uncounted(@Nullable JsonNode text, Shape.Column column) {
    if (text == null) {
      return shown(LongNode.valueOf(0), column);
    }
    BigDecimal number = CellChange.number(text.textValue());
    return number == null || Limits.isTooLong(number)
        ? shown(text, column)
        : DecimalNode.valueOf(number);
  }

  /**
   * One row's changes, given in the order of their cells. A number's text and counter become one,
   * and an absent row has no values.
   */
  public static List<Change> joined(List<Change> changes) {
    var joined = new ArrayList<Change>();
    for (Change next : changes) {
      Change text = joined.isEmpty() ? null : joined.getLast();
      if (text != null && text.field().equals(next.field()) && !next.delta()) {
        joined.removeLast();
        joined.add(with(next, sum(text.before(), next.before()), sum(text.after(), next.after())));
      } else {
        joined.add(next);
      }
    }
    for (int at = 1; at < joined.size() && joined.getFirst().field().equals(Change.EXISTS); at++) {
      Change cell = joined.get(at);
      if (!cell.delta()) {
        joined.set(
            at,
            with(
                cell,
                BooleanNode.FALSE.equals(joined.getFirst().before()) ? null : cell.before(),
                BooleanNode.FALSE.equals(joined.getFirst().after()) ? null : cell.after()));
      }
    }
    return joined;
  }

  private static @Nullable JsonNode sum(@Nullable JsonNode text, @Nullable JsonNode counter) {
    if (text == null || !text.isNumber()) {
      return text;
    }
    return counter == null || !counter.isNumber() || text.decimalValue().signum() == 0
        ? counter
        : DecimalNode.valueOf(text.decimalValue().add(counter.decimalValue()));
  }

  private static Change with(Change cell, @Nullable JsonNode before, @Nullable JsonNode after) {
    return new Change(cell.table(), cell.key(), cell.field(), before, after, false);
  }

  /** As {@code service.table.column}. */
  public String fieldName(RowRef row, int cell) {
    Change named = change(row, cell, null, null, false);
    return named.table() + "." + named.field();
  }

  private static @Nullable JsonNode shown(@Nullable JsonNode value, Shape.Column column) {
    if (value != null && value.isTextual()) {
      return TextNode.valueOf(CellChange.unmarked(value.textValue()));
    }
    return value != null && value.isIntegralNumber() && column.scale() != null && column.scale() > 0
        ? DecimalNode.valueOf(BigDecimal.valueOf(value.longValue(), column.scale()))
        : value;
  }

  /** Throws an {@link IllegalArgumentException} if no recorded change has had these names. */
  public Query.Place locate(CellName cell) {
    Shape shape = shape(Attached.shapeKey(cell.table()));
    if (shape == null) {
      throw new IllegalArgumentException(
          "%s has recorded no change of a table %s".formatted(service, cell.table()));
    }
    var row = new RowName(shape.id(), cell.key());
    if (cell.field() == null) {
      return new Query.Place(CellTable.Page.of(row, 0).ref(), ~CellTable.OWN);
    }
    for (Shape.Column column : shape.columns().reversed()) {
      if (column.name().equals(cell.field())) {
        return new Query.Place(
            CellTable.Page.of(row, column.slot()).ref(), CellTable.maskOf(column.slot()));
      }
    }
    throw new IllegalArgumentException(
        "%s.%s has no column %s. It has: %s"
            .formatted(
                service,
                cell.table(),
                cell.field(),
                shape.columns().stream().map(Shape.Column::name).toList()));
  }

  /** The name of each table that any installation has recorded, by its id. */
  public Map<Long, String> tables() {
    var names = new TreeMap<Long, String>();
    rows.visit(
        Attached.SHAPES,
        Attached.shapeKey(0),
        Attached.shapeKey(""),
        SHAPES_PER_SCAN,
        (_, cells) -> {
          Shape shape = requireNonNull(shapeIn(cells));
          names.put(shape.id(), shape.name());
          return true;
        });
    return names;
  }

  private @Nullable Shape shape(String key) {
    return shapeIn(rows.get(new RowRef(Attached.SHAPES, key)));
  }

  private static @Nullable Shape shapeIn(Cells row) {
    return row.get(1) instanceof Value.Text text ? Json.read(text.value(), Shape.class) : null;
  }
}
