package dev.unpick.attach.rules;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.model.attach.Expression;
import dev.unpick.model.attach.Expression.Op;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import net.sf.jsqlparser.JSQLParserException;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.operators.arithmetic.Addition;
import net.sf.jsqlparser.expression.operators.arithmetic.Division;
import net.sf.jsqlparser.expression.operators.arithmetic.Multiplication;
import net.sf.jsqlparser.expression.operators.arithmetic.Subtraction;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.schema.Column;

/** Turns SQL into an expression. A column with no table is one of the rule's own. */
record ExpressionReader(String ownTable) {
  private static final int MOST_CHARS = 500;
  private static final int MOST_PARENTHESES = 10;
  private static final int MOST_PLACES = 18;

  private static final String ALLOWED =
      "A rule may have columns, exact numbers, + - *, round, coalesce and sum";

  Expression read(String sql) {
    Mistake.unless(!sql.isBlank(), "It has no expression");
    Mistake.unless(
        sql.length() <= MOST_CHARS && CCJSqlParserUtil.getNestingDepth(sql) <= MOST_PARENTHESES,
        "A rule has at most %d characters, and %d levels of parentheses"
            .formatted(MOST_CHARS, MOST_PARENTHESES));
    try {
      return convert(CCJSqlParserUtil.parseExpression(sql, false));
    } catch (JSQLParserException | net.sf.jsqlparser.parser.TokenMgrException e) {
      String why = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      throw new Mistake(
          "\"%s\" is no SQL expression: %s"
              .formatted(sql, why.replaceFirst("^[\\w.]+Exception: ", "")),
          e);
    }
  }

  private Expression convert(net.sf.jsqlparser.expression.Expression parsed) {
    return switch (parsed) {
      case Column column when column.getArrayConstructor() == null -> column(column);
      case LongValue _, DoubleValue _ -> number(parsed.toString());
      case Addition sum -> binary(Op.ADD, sum);
      case Subtraction difference -> binary(Op.SUBTRACT, difference);
      case Multiplication product -> binary(Op.MULTIPLY, product);
      case SignedExpression signed when signed.getSign() == '-' ->
          Expression.of(
              Op.SUBTRACT,
              List.of(Expression.number(BigDecimal.ZERO), convert(signed.getExpression())));
      case ParenthesedExpressionList<?> list when list.size() == 1 -> convert(list.getFirst());
      case Function call -> function(call);
      case Division _ ->
          throw new Mistake("A division is not exact. Multiply instead, as by 0.01 for / 100");
      default -> throw new Mistake("It cannot have %s. %s".formatted(parsed, ALLOWED));
    };
  }

  private static Expression number(String text) {
    Mistake.unless(text.matches("[\\d.]+"), "Write %s with all of its digits".formatted(text));
    return Expression.number(new BigDecimal(text));
  }

  private Expression binary(Op op, BinaryExpression both) {
    return Expression.of(
        op, List.of(convert(both.getLeftExpression()), convert(both.getRightExpression())));
  }

  private Expression column(Column column) {
    var table = column.getTable();
    String name = ownTable;
    if (table != null && table.getName() != null) {
      String schema = identifier(requireNonNullElse(table.getSchemaName(), "public"));
      name = (schema.equals("public") ? "" : schema + ".") + identifier(table.getName());
    }
    return Expression.column(name, identifier(column.getColumnName()));
  }

  private static String identifier(String written) {
    return written.startsWith("\"")
        ? written.substring(1, written.length() - 1).replace("\"\"", "\"")
        : written.toLowerCase(Locale.ROOT);
  }

  private Expression function(Function call) {
    var given = call.getParameters();
    Mistake.unless(
        given != null && call.toString().equals(call.getName() + "(" + given + ")"),
        "It cannot have %s. %s".formatted(call, ALLOWED));
    String name = call.getName().toLowerCase(Locale.ROOT);
    if (name.equals("round") && given.size() <= 2) {
      String places = given.size() == 1 ? "0" : given.getLast().toString();
      Mistake.unless(
          places.matches("-?\\d{1,2}") && Math.abs(Integer.parseInt(places)) <= MOST_PLACES,
          "The places of round must be a whole number, up to " + MOST_PLACES);
      return new Expression(Op.ROUND, null, places, List.of(convert(given.getFirst())));
    }
    Mistake.unless(
        name.equals("coalesce") || (name.equals("sum") && given.size() == 1),
        "It cannot have %s. %s".formatted(call, ALLOWED));
    return Expression.of(
        name.equals("sum") ? Op.SUM : Op.COALESCE, given.stream().map(this::convert).toList());
  }
}
