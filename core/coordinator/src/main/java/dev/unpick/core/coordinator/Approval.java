package dev.unpick.core.coordinator;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.unpick.model.api.RepairView;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Who has applied a repair, and what they have allowed it. It is stored with the repair. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Approval {
  private @Nullable Long outsideLimit;
  private @Nullable Map<String, BigDecimal> moneyLimit;
  private boolean moneyIsDefault;
  private boolean awaitsDefaults;
  private TreeSet<String> approvers = new TreeSet<>();
  private RepairView.@Nullable Draft approvedDraft;
  private long sizedEpoch;
  private long lossesBefore;

  ApprovalLimits limits() {
    return new ApprovalLimits(outsideLimit, moneyLimit);
  }

  /** With the defaults that it awaits, as they would be for what has been drafted so far. */
  ApprovalLimits expectedLimits(RepairView.Total drafted) {
    return awaitsDefaults ? limits().orDefaults(drafted) : limits();
  }

  boolean isLimited() {
    return outsideLimit != null || moneyLimit != null;
  }

  /** Who has applied the repair with its present rulings and limits. */
  SortedSet<String> approvers() {
    return Collections.unmodifiableSortedSet(approvers);
  }

  /** Whoever had approved less no longer counts. */
  void give(String principal, ApprovalLimits limits) {
    if (limits.allowMoreThan(limits())) {
      approvers.clear();
    }
    join(principal);
    set(limits);
  }

  void join(String principal) {
    approvers.add(principal);
  }

  /** Returns whether any of those had approved. */
  boolean withdraw(Predicate<String> principals) {
    return approvers.removeIf(principals);
  }

  void lapse() {
    approvers.clear();
  }

  /** The repair has got more rulings. */
  void outgrown() {
    lapse();
    sizedEpoch = 0;
  }

  /** Lowers the limits that are higher. */
  void restrict(ApprovalLimits named) {
    set(named.lowerOf(limits()));
  }

  /** Whatever it has yet to send needs a new approval. */
  void allowNoMore() {
    outsideLimit = 0L;
  }

  private void set(ApprovalLimits limits) {
    outsideLimit = limits.outside();
    moneyLimit = limits.money();
  }

  /** Nobody has named its limit in money, so a plain approval may raise that. */
  boolean moneyIsDefault() {
    return moneyIsDefault;
  }

  void takeMoneyForDefault(boolean isDefault) {
    moneyIsDefault = isDefault;
  }

  /** The limits that it lacks are set when the repair ends, since it was given without a draft. */
  boolean awaitsDefaults() {
    return awaitsDefaults;
  }

  void awaitDefaults(boolean awaits) {
    awaitsDefaults = awaits;
  }

  /** A repair that publishes as it is drafted has its first whole draft when it ends. */
  void setAwaitedDefaults(RepairView.Total drafted) {
    moneyIsDefault |= awaitsDefaults && moneyLimit == null;
    set(expectedLimits(drafted));
    awaitsDefaults = false;
  }

  /** What its approver was shown, or a later draft to which only live traffic has added. */
  RepairView.@Nullable Draft draft() {
    return approvedDraft;
  }

  void cover(RepairView.@Nullable Draft draft) {
    approvedDraft = draft;
  }

  /** The attempt whose whole draft was small enough for one approver, or 0. */
  long sizedEpoch() {
    return sizedEpoch;
  }

  void sized(long epoch) {
    sizedEpoch = epoch;
  }

  /** The {@link CoordinatorState#losses} when the repair ended, or its wait was last approved. */
  long lossesBefore() {
    return lossesBefore;
  }

  void outlast(long losses) {
    lossesBefore = losses;
  }
}
