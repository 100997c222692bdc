package dev.unpick.node.replica;

import java.util.List;

/** How a node's leaders divide their time among principals and repairs. Thread-safe. */
public final class CoreShares {
  private final RepairBudget budget;
  private final FloodControl floods;

  CoreShares(RepairBudget budget, FloodControl floods) {
    this.budget = budget;
    this.floods = floods;
  }

  /** Whether one of its groups has just been working on a repair or a plan. */
  public boolean isRepairing() {
    return budget.isRepairing(System.nanoTime());
  }

  /** Sets what repairs get, however slow live requests are. */
  public void setRepairPercent(int percent) {
    budget.setPercent(percent);
  }

  public long repairsThrottledNanos() {
    return budget.throttledNanos();
  }

  /** How many threads clients' commands have just kept busy. */
  public double commandCores() {
    return floods.totalCores(System.nanoTime());
  }

  /** The principals that are held back, since they delay the others. */
  public List<String> throttled() {
    return floods.throttled(System.nanoTime());
  }
}
