package dev.unpick.examples.tidewell;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** Between pounds, as people write them, and the pence that counters hold. */
public final class Money {
  private Money() {}

  /** What a line costs. A unit price may be a fraction of a penny, so only the total is rounded. */
  public static long pence(BigDecimal unitPrice, long quantity) {
    return unitPrice
        .multiply(BigDecimal.valueOf(quantity))
        .movePointRight(2)
        .setScale(0, RoundingMode.HALF_UP)
        .longValueExact();
  }

  static String format(long pence) {
    return (pence < 0 ? "-£" : "£") + BigDecimal.valueOf(pence, 2).abs();
  }
}
