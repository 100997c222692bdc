# A large sum stayed wrong, and nobody was asked

**Found by** an outside check of rules in an attached database, by a model.

**How it showed.** An agent tripled a line of an order that a large transaction totalled. The total and the card stayed wrong, with no decision.

**Cause.** Past its limits an action read none of the sum's rows, so no repair reached it.

**Fix.** `UntriedSums` remembers such writes, and asks when an undo changes a row under one. See [unknown sums](../unknown-sums.md).

**Test.** `UnknownSumsTest.aSumForWhichItsActionHadNoRoom`, and its tests of long sums.
