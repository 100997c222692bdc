package dev.unpick.model.api;

import java.math.BigDecimal;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The most that one operator may approve alone. Null is no limit.
 *
 * @param money gross sums by currency. One that is left out has a limit of 0
 */
public record ApprovalPolicy(
    @Nullable Long actions,
    @Nullable Long outsideEffects,
    @Nullable Map<String, BigDecimal> money) {
  public static final ApprovalPolicy NONE = new ApprovalPolicy(null, null, null);

  public ApprovalPolicy {
    if ((actions != null && actions < 0)
        || (outsideEffects != null && outsideEffects < 0)
        || (money != null
            && money.values().stream().anyMatch(it -> it == null || it.signum() < 0))) {
      throw new IllegalArgumentException("The limits of secondApproval must be 0 or more");
    }
  }

  /** Where both have the same, it keeps its own. */
  public ApprovalPolicy lowerOf(ApprovalPolicy other) {
    return new ApprovalPolicy(
        lower(actions, other.actions),
        lower(outsideEffects, other.outsideEffects),
        lowerSums(other.money));
  }

  private static @Nullable Long lower(@Nullable Long own, @Nullable Long other) {
    return other != null && (own == null || other < own) ? other : own;
  }

  private @Nullable Map<String, BigDecimal> lowerSums(@Nullable Map<String, BigDecimal> other) {
    if (money == null || other == null) {
      return money == null ? other : money;
    }
    var lower = new TreeMap<>(money);
    lower.replaceAll((currency, most) -> most.min(other.getOrDefault(currency, BigDecimal.ZERO)));
    return lower;
  }
}
