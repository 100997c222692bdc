# An order on a plan misses a new call whose parent moves

- **Found by:** An outside check of the fixes, by a model.
- **How it shows:** A plan lets a live call make a new charge, which is undone on that plan. Another repair then moves that live call. The plan is applied, and the card is charged, unasked.
- **Cause:** A [name](N407-order-misses-a-renumbered-call.md) starts at the nearest ancestor that ran live. A call that has moved is at a replay-only position, so the names of its calls start one step further up.
- **Still open.** Only the parent's partition knows that the two positions are one action. Its amendments, and each new call's record, would have to carry the name from the parent's home. To link the call to a place under that home, as a moved one is,
  would give it a past that history lacks. Both were thought through, and there was no time to build the first.
- **Test:** `CallOrderTest.anOrderOnAPlanAlsoFollowsANewCallWhoseParentMoves`, which is expected to fail.
