package dev.unpick.model.api;

import java.math.BigDecimal;
import java.util.Map;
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
}
