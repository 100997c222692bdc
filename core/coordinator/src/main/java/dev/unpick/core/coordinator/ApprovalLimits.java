package dev.unpick.core.coordinator;

import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.RepairView;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The most outside effects, and the most money, that may leave. Null is no limit.
 *
 * @param money by currency. One that is left out has a limit of 0
 */
record ApprovalLimits(@Nullable Long outside, @Nullable Map<String, BigDecimal> money) {
  /** How a repair is past them, or null. */
  @Nullable String excess(List<RepairView.Share> shares) {
    return outside == null && money == null ? null : excess(RepairView.Total.of(shares));
  }

  @Nullable String excess(RepairView.Total total) {
    if (outside != null && total.outside() > outside) {
      return "It has more than " + outside + " outside effects";
    }
    List<String> sums = total.past(money);
    return sums.isEmpty() ? null : "It moves " + String.join(" and ", sums) + " gross";
  }

  /** As in "EUR 5 and GBP 2". */
  String moneyText() {
    return money == null || money.isEmpty()
        ? "no money"
        : new TreeMap<>(money)
            .entrySet().stream()
                .map(it -> it.getKey() + " " + it.getValue().toPlainString())
                .collect(Collectors.joining(" and "));
  }

  /** As a clause, which is empty if there are none. */
  String text() {
    var parts = new StringJoiner(" and ", ", with a limit of ", "").setEmptyValue("");
    if (outside != null) {
      parts.add(new RepairView.Total(outside, Map.of()).text());
    }
    if (money != null) {
      parts.add(moneyText());
    }
    return parts.toString();
  }

  /** With those that it lacks set in proportion to what was approved. */
  ApprovalLimits orDefaults(RepairView.Total basis) {
    long most = outside == null ? basis.outsideWithRoom() : outside;
    return new ApprovalLimits(
        most, money == null ? basis.scaledTo(Math.max(basis.outsideWithRoom(), most)) : money);
  }

  boolean allowMoreThan(ApprovalLimits other) {
    return !equals(lowerOf(other));
  }

  /** Where both have the same, it keeps its own. */
  ApprovalLimits lowerOf(ApprovalLimits other) {
    ApprovalPolicy lower = asPolicy().lowerOf(other.asPolicy());
    return new ApprovalLimits(lower.outsideEffects(), lower.money());
  }

  private ApprovalPolicy asPolicy() {
    return new ApprovalPolicy(null, outside, money);
  }
}
