package dev.unpick.model.attach;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * What an add does to any value.
 *
 * @param ifNull what it makes of null
 * @param unsure that is not known, so {@code ifNull} is merely what it wrote, and a person is asked
 */
public record Addition(String amount, @Nullable String ifNull, boolean unsure) {
  /** The plain add that leads from one value to another. Null unless both are finite numbers. */
  public static @Nullable Addition between(@Nullable String before, @Nullable String after) {
    BigDecimal amount = CellChange.difference(before, after);
    return amount == null ? null : new Addition(amount.toPlainString(), null, false);
  }

  public @Nullable String applyTo(@Nullable String value) {
    return value == null ? ifNull : CellChange.plus(value, new BigDecimal(amount));
  }

  public Addition then(Addition next) {
    BigDecimal sum = new BigDecimal(amount).add(new BigDecimal(next.amount));
    return new Addition(sum.toPlainString(), next.applyTo(ifNull), unsure || next.unsure);
  }
}
