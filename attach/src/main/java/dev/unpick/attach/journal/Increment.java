package dev.unpick.attach.journal;

import dev.unpick.model.attach.Addition;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An assignment {@code n = n + amount}, or {@code n = coalesce(n, start) + amount}. A constant is
 * null if the statement does not show it, as when it is a parameter.
 */
public record Increment(
    @Nullable BigDecimal amount, boolean coalesces, @Nullable BigDecimal start) {
  static final Increment PLAIN = new Increment(null, false, null);

  /** In the letters of {@link Tokens#sketch}. */
  private static final Pattern FORM = Pattern.compile("(?:c|zc,([-+]*)k\\))([-+]+)k");

  /** Null if the expression has another form. */
  static @Nullable Increment of(Tokens expression, Layout.Column column) {
    Integer scale = column.places() != null ? column.places() : column.scale();
    Matcher form = FORM.matcher(expression.sketch(column.name()));
    if (scale == null || !form.matches()) {
      return null;
    }
    List<String> constants = expression.constants();
    boolean coalesces = form.group(1) != null;
    return new Increment(
        number(form.group(2), constants.getLast(), scale),
        coalesces,
        coalesces ? number(form.group(1), constants.getFirst(), scale) : null);
  }

  /** Null also if the column would round it. */
  private static @Nullable BigDecimal number(String signs, String text, int scale) {
    BigDecimal number = text.length() > CellChange.MOST_CHARS ? null : CellChange.number(text);
    if (number == null || (scale >= 0 && number.stripTrailingZeros().scale() > scale)) {
      return null;
    }
    number = scale < 0 ? number : number.setScale(scale);
    return signs.replace("+", "").length() % 2 == 0 ? number : number.negate();
  }

  /** What it did, given a cell's values. Null if neither they nor the statement show the amount. */
  @Nullable Addition between(@Nullable String from, @Nullable String to) {
    if ((from != null && Values.isLong(from)) || (to != null && Values.isLong(to))) {
      return null;
    }
    BigDecimal added =
        CellChange.difference(from == null && start != null ? start.toPlainString() : from, to);
    // The statement's own amount has no decimal places that only the old value had.
    if (amount != null && (added == null || added.compareTo(amount) == 0)) {
      added = amount;
    }
    if (added == null) {
      return null;
    }
    if (start != null) {
      return new Addition(added.toPlainString(), start.add(added).toPlainString(), false);
    }
    return new Addition(added.toPlainString(), coalesces ? to : null, coalesces && from != null);
  }

  void write(Encoder out) {
    out.optional(amount, Increment::writeNumber)
        .flag(coalesces)
        .optional(start, Increment::writeNumber);
  }

  private static void writeNumber(Encoder out, BigDecimal number) {
    out.text(number.toPlainString());
  }

  static Increment read(Decoder in) {
    return new Increment(
        CellChange.number(in.optional(Decoder::text)),
        in.flag(),
        CellChange.number(in.optional(Decoder::text)));
  }
}
