# N2143: A stop brings a held relapse back, if another repair touched its action meanwhile

- **State.** Fixed by [holding only at released results](../holding-at-released-results.md). The rest describes 0.6.0.
- **Found by** an outside check of the fixes to relapses, by a model.
- **How it shows.** A sale is held at the right price. A reinstatement waits for approval, another revocation changes the sale's cap, and the reinstatement is stopped. The sale keeps the revoked price, and is asked about. No payment changed.
- **Cause,** by reading. The middle repair ran under the stopped order, so its revision has the revoked price. `Relapses.voidWith` does not name it, so `Relapse.heldRun` takes that price for what the sale had.
- **Fix.** A take-back that finds no relapse goes back through the revisions that came after the stopped repair, for as long as each undid the action, or had a value of the kept run that is now wrong. It holds at the first against which the kept run is a relapse.
  The oracle lets a hold pass over the repairs between a stopped one and its take-back, and so does `RelapsesAreCounted`.
- **Not taken.** To leave out every repair in between would forget what those had put right. To look behind all of them would ask again about a relapse that was accepted meanwhile.
- **Cost.** The held results can lack what the middle repair had changed. If the stopped repair never revised the action, "after" goes by the repairs' numbers, so a middle repair that was planned before the stopped one is not looked behind. That is [N2505](N2505-stop-goes-by-repair-numbers.md).
- **Tests.** `RelapseTakeBackTest.norDoesAStopAfterAnotherRepairHasTouchedTheAction` and `norIfOnlyThatOtherRepairHasTouchedIt`, seen to fail. `aStopLeavesARelapseThatWasAcceptedMeanwhile` guards the other side. Three real nodes then held the right price.
