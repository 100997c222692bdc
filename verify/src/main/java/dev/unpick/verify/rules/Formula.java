package dev.unpick.verify.rules;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.TableRules;
import dev.unpick.attach.journal.Values;
import dev.unpick.model.attach.Expression;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Works one rule out for one row, as SQL would. */
final class Formula {
  /** The journal and the tables cannot say what the rule gives. */
  static final class Unknown extends Exception {
    private static final long serialVersionUID = 1;

    Unknown() {
      super(null, null, false, false);
    }
  }

  /** A row, with the layout that its table had at that time. */
  record Row(Layout table, Image image) {
    @Nullable String get(String name) throws Unknown {
      Layout.Column column = columnOf(table, name);
      if (column == null
          || !image.knows(column.slot())
          || table.renames().containsKey(column.slot())) {
        throw new Unknown();
      }
      String value = image.get(column.slot());
      if (!Objects.equals(value, Values.brief(value))) {
        throw new Unknown();
      }
      return value;
    }
  }

  /** Finds the rows that are joined to one. */
  interface Joins {
    /** Its children, or its parent unless its foreign key is null. */
    List<Row> of(Row own, TableRules.Join join) throws Unknown;
  }

  private final TableRules.Derive rule;
  private final Row own;
  private final Joins joins;

  Formula(TableRules.Derive rule, Row own, Joins joins) {
    this.rule = rule;
    this.own = own;
    this.joins = joins;
  }

  static Layout.@Nullable Column columnOf(Layout table, String name) {
    return table.columns().stream().filter(it -> it.name().equals(name)).findFirst().orElse(null);
  }

  static boolean areEqual(Layout.Column column, @Nullable String one, @Nullable String other)
      throws Unknown {
    return (column.scale() == null || one == null || other == null)
        ? Objects.equals(one, other)
        : finite(one).compareTo(finite(other)) == 0;
  }

  private static BigDecimal finite(String text) throws Unknown {
    try {
      return new BigDecimal(text);
    } catch (NumberFormatException _) {
      throw new Unknown();
    }
  }

  /** What storing its result would leave in its column. */
  @Nullable String result(Layout.Column target) throws Unknown {
    Integer scale = target.scale();
    if (scale == null) {
      return text(rule.value(), null);
    }
    BigDecimal number = number(rule.value(), null);
    return number == null
        ? null
        : (scale < 0 ? number : number.setScale(scale, RoundingMode.HALF_UP)).toPlainString();
  }

  private @Nullable String text(Expression column, @Nullable Row child) throws Unknown {
    String name = requireNonNull(column.text());
    for (TableRules.Join join : rule.joins()) {
      if (join.table().equals(column.table())) {
        List<Row> rows = join.children() ? List.of(requireNonNull(child)) : joins.of(own, join);
        return rows.isEmpty() ? null : rows.getFirst().get(name);
      }
    }
    return own.get(name);
  }

  private @Nullable BigDecimal number(Expression it, @Nullable Row child) throws Unknown {
    List<Expression> parts = Objects.requireNonNullElse(it.of(), List.of());
    return switch (it.op()) {
      case NUMBER -> finite(requireNonNull(it.text()));
      case COLUMN -> {
        String text = text(it, child);
        yield text == null ? null : finite(text);
      }
      case ADD -> both(parts, child, BigDecimal::add);
      case SUBTRACT -> both(parts, child, BigDecimal::subtract);
      case MULTIPLY -> both(parts, child, BigDecimal::multiply);
      case ROUND -> {
        BigDecimal exact = number(parts.getFirst(), child);
        int places = Integer.parseInt(requireNonNull(it.text()));
        yield exact == null ? null : exact.setScale(places, RoundingMode.HALF_UP);
      }
      case COALESCE -> firstOf(parts, child);
      case SUM -> sum(parts.getFirst());
    };
  }

  private @Nullable BigDecimal both(
      List<Expression> parts, @Nullable Row child, BinaryOperator<BigDecimal> operator)
      throws Unknown {
    BigDecimal left = number(parts.getFirst(), child);
    BigDecimal right = number(parts.getLast(), child);
    return left == null || right == null ? null : operator.apply(left, right);
  }

  private @Nullable BigDecimal firstOf(List<Expression> parts, @Nullable Row child) throws Unknown {
    for (Expression part : parts) {
      BigDecimal value = number(part, child);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  private @Nullable BigDecimal sum(Expression term) throws Unknown {
    BigDecimal total = null;
    for (TableRules.Join join : rule.joins()) {
      if (join.children()) {
        for (Row child : joins.of(own, join)) {
          BigDecimal value = number(term, child);
          if (value != null) {
            total = total == null ? value : total.add(value);
          }
        }
      }
    }
    return total;
  }
}
