package dev.unpick.model.api;

import dev.unpick.sdk.Money;
import java.math.BigDecimal;
import java.util.Currency;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Money, in whole units of its currency. */
public record Amount(String currency, BigDecimal value) {
  /** Stands for an amount that a service has failed to give. ISO 4217 has XXX for no currency. */
  public static final Amount UNKNOWN = new Amount("XXX", BigDecimal.ONE);

  /** Throws an {@link IllegalArgumentException} if there is no such currency. */
  public static Amount of(Money money) {
    int digits = Currency.getInstance(money.currency()).getDefaultFractionDigits();
    return new Amount(
        money.currency(), BigDecimal.valueOf(money.minorUnits(), Math.max(0, digits)));
  }

  /** By currency, what is gained when one amount takes the place of another. */
  public static Map<String, Sum> change(@Nullable Amount before, @Nullable Amount after) {
    if (UNKNOWN.equals(before) || UNKNOWN.equals(after)) {
      return Map.of(UNKNOWN.currency, Sum.of(UNKNOWN.value));
    }
    var change = new TreeMap<String, Sum>();
    Stream.of(before, after)
        .filter(Objects::nonNull)
        .map(Amount::currency)
        .forEach(
            currency ->
                change.put(currency, Sum.of(in(currency, after).subtract(in(currency, before)))));
    change.values().removeIf(Sum::isZero);
    return change;
  }

  /** What an amount has of a currency. */
  public static BigDecimal in(String currency, @Nullable Amount amount) {
    return amount != null && amount.currency.equals(currency) ? amount.value : BigDecimal.ZERO;
  }
}
