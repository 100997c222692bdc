package dev.unpick.model.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.unpick.model.codec.Codec;
import java.math.BigDecimal;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Some moves of outside effects, added up.
 *
 * @param number of the latest claim among them
 */
public record Claimed(long number, long count, Map<String, Sum> money) {
  public static final Claimed NONE = new Claimed(0, 0, Map.of());
  public static final Codec<Claimed> CODEC =
      new Codec<>(
          (out, it) ->
              out.number(it.number)
                  .number(it.count)
                  .map(
                      it.money,
                      (o, currency) -> o.text(currency),
                      (o, sum) -> o.text(sum.net().toString()).text(sum.gross().toString())),
          in ->
              new Claimed(
                  in.number(),
                  in.number(),
                  in.map(
                      i -> i.text(),
                      i -> new Sum(new BigDecimal(i.text()), new BigDecimal(i.text())))));

  public Claimed plus(Claimed other) {
    return new Claimed(
        Math.max(number, other.number),
        count + other.count,
        Sum.byName(Stream.of(money, other.money)));
  }

  public Claimed retracted() {
    var less = new TreeMap<String, Sum>();
    money.forEach((currency, sum) -> less.put(currency, sum.retracted()));
    return new Claimed(number, -count, less);
  }

  /** Whether nothing has been claimed since an earlier sum. A retraction takes a number too. */
  public boolean onlyRetracts(Claimed earlier) {
    return number - earlier.number == earlier.count - count;
  }

  /** What it has more than another. What it has less of is left out. */
  public Claimed beyond(Claimed other) {
    Claimed difference = plus(other.retracted());
    var more = new TreeMap<>(difference.money);
    more.values().removeIf(sum -> sum.gross().signum() <= 0);
    return new Claimed(0, Math.max(0, difference.count), more);
  }

  @JsonIgnore
  public boolean isNothing() {
    return count == 0 && money.isEmpty();
  }
}
