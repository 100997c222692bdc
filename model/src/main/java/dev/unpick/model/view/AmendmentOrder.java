package dev.unpick.model.view;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Amendments for one plan. Many take several orders.
 *
 * @param plan an unapplied plan that they join; null to begin one
 * @param more true keeps the plan from being applied until an order without it has followed
 */
public record AmendmentOrder(
    List<Amendment> amendments, String reason, @Nullable Long plan, @Nullable Boolean more) {
  public static final int MAX_PER_ORDER = 10_000;
  public static final int MAX_PER_REPAIR = 1_000_000;
}
