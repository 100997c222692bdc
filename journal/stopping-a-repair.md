# Stopping a repair, and taking rulings back

A repair that outgrew its limit stopped publishing. It could not be discarded, so every other repair waited for ever, unless the
operator approved the very effects that they had refused.

| Option (argued from the protocol; only the last was built) | |
|---|---|
| Drop the half-published epoch | Unsound. Partitions publish at their own pace, so a parent can be revised while its callee is not. `StopTest` reaches that state: the price is repaired, and the account is not. |
| Turn it round at once, by a new epoch with the opposite rulings | That epoch follows differences from the ruled actions. If one of those was not yet published while its dependants were, nothing leads to them. It needs a cut that is consistent in position, which publishing by key does not give. |
| Let others publish past a paused repair | They would start from that same inconsistent history. |
| Publish the values to the end and withhold the outside effects. To stop, add a repair with the opposite rulings | Needs nothing of the engine. Values can be taken back and mails cannot, and the limit was only ever about the latter. Chosen. |

A repair for which no frontier was ever issued is simply dropped. That covers one that waits in the queue, or for a partition that is down.

The price: a stopped repair's values all appear before they go again, and it cannot end while a partition that it needs is down.
A replacement stands, since no ruling brings back an earlier input.

Withheld effects are released only when the repair has finished. A new coordinator counts from nothing, and would otherwise release them by mistake.

**Reopening** had the same flaw as any blind inverse: it was built on a node from the old repair's verdicts alone, so a second time it overwrote
whatever had been decided since. The coordinator now keeps, for each action, the last repair to rule on it, and takes back only verdicts that are still the last word.

**Cascades.** Undoing a handover puts the next in doubt, so twenty took twenty orders. One rule in the replay, "undo whatever this group would ask", would
need one pass. But a cancelled action keeps no reads, so one that was cancelled on a speculative doubt would never be revisited. So the coordinator asks
the partitions after the plan has caught up, and adds ordinary verdicts. The oracle needs nothing new. Each round resends the plan's verdicts, which will matter at thousands of rounds.

**Why the checks missed it.** The simulator's operator lifted every limit in the end, and never reopened anything. The fault runs do reopen, but the oracle takes
the verdicts as given, so it cannot see that they are the wrong ones. `OutsideLimitTest` now finishes a second repair while the first waits, and `ReopenTest`
asserts whose decision stands. The simulator stops, reopens and cascades at random, and `LimitsHold` catches the planted `limit-withholds-nothing` at seed 118.
