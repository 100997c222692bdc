package dev.unpick.model.attach;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exact arithmetic on columns, with SQL's nulls.
 *
 * @param table of a column
 * @param text a number, or a column's name
 */
public record Expression(
    Op op, @Nullable String table, @Nullable String text, @Nullable List<Expression> of) {
  /** What it does. {@code ROUND} has the places as its text. */
  public enum Op {
    NUMBER,
    COLUMN,
    ADD,
    SUBTRACT,
    MULTIPLY,
    ROUND,
    COALESCE,
    SUM
  }

  /** The rows that an expression's tables stand for. */
  interface Scope {
    @Nullable BigDecimal number(String table, String column);

    /** The same, with each of the children in turn. */
    List<Scope> children();
  }

  public static Expression number(BigDecimal value) {
    return new Expression(Op.NUMBER, null, value.toPlainString(), null);
  }

  public static Expression column(String table, String name) {
    return new Expression(Op.COLUMN, table, name, null);
  }

  public static Expression of(Op op, List<Expression> operands) {
    return new Expression(op, null, null, operands);
  }

  /** Those that it reads, each as often as it does. */
  public Stream<Expression> columns() {
    return op == Op.COLUMN ? Stream.of(this) : operands().stream().flatMap(Expression::columns);
  }

  /**
   * Whether it is one sum of its children's own columns, give or take other values. If some of the
   * children then give its result, the rest add up to nothing whatever a repair changes elsewhere.
   */
  @JsonIgnore
  public boolean isPlainSum() {
    List<Expression> sums = operands().stream().filter(Expression::hasSum).toList();
    return switch (op) {
      // A sum names at least one column of its children.
      case SUM -> columns().map(Expression::table).distinct().count() == 1;
      case ADD, SUBTRACT -> sums.size() == 1 && sums.getFirst().isPlainSum();
      case COALESCE -> sums.size() == 1 && operands().getFirst().isPlainSum();
      case NUMBER, COLUMN, MULTIPLY, ROUND -> false;
    };
  }

  private boolean hasSum() {
    return op == Op.SUM || operands().stream().anyMatch(Expression::hasSum);
  }

  private List<Expression> operands() {
    return Objects.requireNonNullElse(of, List.of());
  }

  @Nullable BigDecimal evaluate(Scope scope) {
    var values = new ArrayList<BigDecimal>();
    for (Scope each : op == Op.SUM ? scope.children() : List.of(scope)) {
      for (Expression operand : operands()) {
        BigDecimal value = operand.evaluate(each);
        if (value != null) {
          values.add(value);
        }
      }
    }
    if (op != Op.SUM && op != Op.COALESCE && values.size() < operands().size()) {
      return null;
    }
    return switch (op) {
      case NUMBER -> new BigDecimal(requireNonNull(text));
      case COLUMN -> scope.number(requireNonNull(table), requireNonNull(text));
      case ADD -> values.getFirst().add(values.getLast());
      case SUBTRACT -> values.getFirst().subtract(values.getLast());
      case MULTIPLY -> values.getFirst().multiply(values.getLast());
      case ROUND -> round(values.getFirst(), Integer.parseInt(requireNonNull(text)));
      case COALESCE -> values.isEmpty() ? null : values.getFirst();
      case SUM -> values.stream().reduce(BigDecimal::add).orElse(null);
    };
  }

  /** As PostgreSQL does, also when it stores a number. */
  static BigDecimal round(BigDecimal value, int places) {
    return value.setScale(places, RoundingMode.HALF_UP).setScale(Math.max(0, places));
  }
}
