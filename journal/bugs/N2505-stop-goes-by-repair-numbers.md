# N2505: A stop takes repairs' numbers for the order in which they were published

- **State.** Fixed by [holding only at released results](../holding-at-released-results.md). The rest describes 0.6.0.
- **Found by** reading the fix of N2143. Two tests confirmed it. It was not tried on real nodes.
- **How it shows.** The stopped repair never revised a sale, but its take-back puts that sale in doubt, because another repair came between. The sale is asked about in both cases, and meanwhile has the wrong one of its earlier results:
  - If the other repair was planned before the stopped one, the sale goes back to a revoked price with no approval.
  - If the stopped repair was planned before those that last revised the sale, and applied after them, the sale is held at results that those had replaced. The fix of N2143 brought this case in. It also needs two writes of the same value.
- **Cause.** `Relapse.cameAfterAStoppedRepair` compares numbers, which are given at planning.
- **Tried, and failed.** To look behind every revision, whatever its number, mends the first case. It also makes the second happen with no early plan: 300 instead of 999 in `aStopBringsBackNoResultsThatWereReplacedBeforeItsRepair`.
  By reading, the partition's own epochs do not tell either: it keeps none of a repair that published nothing there.
- **What would fix it.** The coordinator knows the order, and could name the repairs that came between in `Directive.Brief`. That is a stored format, which was closed to changes by then.
- **Tests.** `RelapseTakeBackTest.norIfThatOtherRepairWasPlannedFirst` and `norIfItsRepairWasPlannedBeforeThat`, which were expected to fail.
