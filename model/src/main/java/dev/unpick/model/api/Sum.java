package dev.unpick.model.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.math.BigDecimal;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Some changes, added up.
 *
 * @param gross without their signs
 */
public record Sum(BigDecimal net, BigDecimal gross) {
  public static final Sum ZERO = of(BigDecimal.ZERO);

  public static Sum of(BigDecimal change) {
    return new Sum(change, change.abs());
  }

  public Sum plus(Sum other) {
    return new Sum(net.add(other.net), gross.add(other.gross));
  }

  /** What takes these changes out of another sum. */
  public Sum retracted() {
    return new Sum(net.negate(), gross.negate());
  }

  /** Whether its gains, or its losses, are greater than another's. */
  public boolean exceeds(Sum other) {
    return gross.add(net).compareTo(other.gross.add(other.net)) > 0
        || gross.subtract(net).compareTo(other.gross.subtract(other.net)) > 0;
  }

  @JsonIgnore
  public boolean isZero() {
    return gross.signum() == 0 && net.signum() == 0;
  }

  /** As in "EUR 90.00 and GBP 5.00 gross". */
  public static String grossText(Map<String, Sum> byCurrency) {
    return byCurrency.entrySet().stream()
        .map(it -> it.getKey() + " " + it.getValue().gross.toPlainString())
        .collect(Collectors.joining(" and ", "", " gross"));
  }

  /** Adds up the sums of each name. */
  public static Map<String, Sum> byName(Stream<Map<String, Sum>> parts) {
    var all = new TreeMap<String, Sum>();
    parts.forEach(part -> part.forEach((name, sum) -> all.merge(name, sum, Sum::plus)));
    all.values().removeIf(Sum::isZero);
    return all;
  }
}
