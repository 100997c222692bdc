package dev.unpick.model.attach;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Works one rule out for one row, from the database's rows or from those that are right. */
public final class Evaluation {
  /** Some state of the rows. */
  public interface Rows {
    boolean isPresent(RowName row);

    /** Of a row that is present. Empty if the cell is not known. */
    Optional<Result> get(RowName row, Shape.Column column);
  }

  /** A cell's text, or null for the database's null. */
  public record Result(@Nullable String text) {}

  private final Rule rule;
  private final Derivation derivation;
  private final Rows rows;
  private final RowName own;
  private boolean failed;

  private Evaluation(Rule rule, Derivation derivation, Rows rows) {
    this.rule = rule;
    this.derivation = derivation;
    this.rows = rows;
    own = new RowName(rule.own().id(), derivation.key());
  }

  /**
   * Empty if a source is not known, the parent is gone or is another, or a number is not finite or
   * too long.
   */
  public static Optional<Result> of(Rule rule, Derivation derivation, Rows rows) {
    var evaluation = new Evaluation(rule, derivation, rows);
    String text = evaluation.run();
    return evaluation.failed ? Optional.empty() : Optional.of(new Result(text));
  }

  private @Nullable String run() {
    Expression value = rule.value();
    var scope = new Scope(null);
    Integer scale = rule.scale();
    if (scale == null) {
      return scope.text(requireNonNull(value.table()), requireNonNull(value.text()));
    }
    BigDecimal number = value.evaluate(scope);
    if (number == null) {
      return null;
    }
    String text = (scale < 0 ? number : Expression.round(number, scale)).toPlainString();
    failed |= text.length() > CellChange.MOST_CHARS;
    return text;
  }

  private @Nullable String read(RowName row, Shape.Column column) {
    Optional<Result> cell = rows.get(row, column);
    failed |= cell.isEmpty();
    return cell.map(Result::text).orElse(null);
  }

  private boolean refers(RowName child, Rule.Table table, Derivation.Joined joined) {
    int same = 0;
    for (int at = 0; at < table.link().size(); at++) {
      String value = read(child, table.link().get(at));
      if (joined.link().isEmpty() && value == null) {
        return true;
      }
      same += !joined.link().isEmpty() && CellChange.areSame(value, joined.link().get(at)) ? 1 : 0;
    }
    return same == table.link().size();
  }

  private final class Scope implements Expression.Scope {
    private final @Nullable RowName child;

    Scope(@Nullable RowName child) {
      this.child = child;
    }

    @Nullable String text(String name, String column) {
      for (int at = 0; at < rule.others().size(); at++) {
        Rule.Table table = rule.others().get(at);
        if (table.name().equals(name)) {
          RowName row =
              table.children() ? requireNonNull(child) : parent(table, derivation.joined().get(at));
          return row == null ? null : read(row, table.column(column));
        }
      }
      return read(own, rule.own().column(column));
    }

    private @Nullable RowName parent(Rule.Table table, Derivation.Joined joined) {
      RowName row =
          joined.keys().isEmpty() ? null : new RowName(table.id(), joined.keys().getFirst());
      boolean sound = refers(own, table, joined) && (row == null || rows.isPresent(row));
      failed |= !sound;
      return sound ? row : null;
    }

    @Override
    public @Nullable BigDecimal number(String table, String column) {
      String text = text(table, column);
      BigDecimal number = CellChange.number(text);
      failed |= text != null && number == null;
      return number;
    }

    @Override
    public List<Expression.Scope> children() {
      var children = new ArrayList<Expression.Scope>();
      for (int at = 0; at < rule.others().size(); at++) {
        Rule.Table table = rule.others().get(at);
        Derivation.Joined joined = derivation.joined().get(at);
        for (String key : table.children() ? joined.keys() : List.<String>of()) {
          var row = new RowName(table.id(), key);
          if (rows.isPresent(row) && refers(row, table, joined)) {
            children.add(new Scope(row));
          }
        }
      }
      return children;
    }
  }
}
