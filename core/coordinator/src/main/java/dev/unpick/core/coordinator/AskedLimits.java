package dev.unpick.core.coordinator;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The limits that an approval stands for, with those that it leaves out.
 *
 * @param limited the repair whose limits they become
 */
record AskedLimits(Control.Apply command, RepairView view, Repair limited) {
  /** Only somebody who has seen a limit raises it. */
  ApprovalLimits limits() {
    RepairView.Total basis = basisOfDefaults();
    var kept = new ApprovalLimits(outside(basis), money(basis));
    ApprovalLimits asked = basis == null || isUnlimited() ? kept : kept.orDefaults(basis);
    return hasMissedAnApproval() ? asked.lowerOf(limited.approved.limits()) : asked;
  }

  boolean wantsDefaults() {
    return command.withDefaults() && !isUnlimited();
  }

  boolean isMoneyDefault() {
    return command.moneyLimit() == null
        && (limited.approved.limits().money() == null || limited.approved.moneyIsDefault());
  }

  private @Nullable Long outside(RepairView.@Nullable Total basis) {
    if (command.outsideLimit() != null) {
      return isUnlimited() ? null : command.outsideLimit();
    }
    if (!waits()) {
      return limited.approved.limits().outside();
    }
    return basis == null ? null : basis.defaultLimit(view.outsideLimit());
  }

  private @Nullable Map<String, BigDecimal> money(RepairView.@Nullable Total basis) {
    Map<String, BigDecimal> standing = limited.approved.limits().money();
    if (!isMoneyDefault()) {
      return command.moneyLimit() == null ? standing : command.moneyLimit();
    }
    if (isUnlimited()) {
      return null;
    }
    return basis == null || basis.past(standing).isEmpty() ? standing : null;
  }

  /** Null if there are to be none, or nothing has been drafted that its author could have read. */
  private RepairView.@Nullable Total basisOfDefaults() {
    if (!command.withDefaults()) {
      return null;
    }
    boolean isPlan = limited.phase() == Phase.PLAN;
    RepairView.Draft seen = command.draftSeen();
    RepairView.Total read =
        seen == null || seen.money() == null
            ? null
            : new RepairView.Total(seen.outside(), seen.money());
    if (waits()) {
      return read == null ? view.total() : read;
    }
    if (isPlan && (view.draft() != null || view.lacksOnlyTheAbsent())) {
      return view.total();
    }
    return isPlan ? read : null;
  }

  private boolean isUnlimited() {
    return command.outsideLimit() != null && command.outsideLimit() >= Control.Apply.NO_LIMIT;
  }

  private boolean waits() {
    return view.state() == RepairView.State.NEEDS_APPROVAL;
  }

  private boolean hasMissedAnApproval() {
    Integer seen = command.ordersSeen();
    return seen != null
        && view.orders().stream()
            .skip(Math.max(seen, 0))
            .anyMatch(it -> it.command().equals("apply"));
  }
}
