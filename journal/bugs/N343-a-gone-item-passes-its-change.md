# The change to an item that had gone landed on its neighbour

**Found by** an outside check of the fixes, by a model.

**How it showed.** A revocation removed the amended line and added another before its neighbour. The neighbour took the price, unasked.

**Cause.** The fix of [N265](N265-an-amended-line-moves.md) kept the place unless the item showed up elsewhere. It did not ask where the place's new item had come from.

**Fix.** It asks both.

**Test.** `ChangesTest.anItemThatHasGoneOrHasATwinLeavesNoList`.
