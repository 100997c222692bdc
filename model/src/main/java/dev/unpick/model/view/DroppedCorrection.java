package dev.unpick.model.view;

import dev.unpick.model.api.Sum;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A refund, a correction or another step that an erasure keeps from being sent.
 *
 * @param effect the id of the outside effect
 * @param key whose it is. Only a check shows that, since it comes before the erasure
 * @param repair the repair or plan that owes it, or 0 for a live effect that awaits a decision
 * @param money by currency, what it would add to what the receiver holds. A refund is negative
 */
public record DroppedCorrection(
    String effect,
    String service,
    String kind,
    @Nullable String key,
    long repair,
    Map<String, Sum> money) {
  public DroppedCorrection withoutKey() {
    return new DroppedCorrection(effect, service, kind, null, repair, money);
  }
}
