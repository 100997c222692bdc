# A reinstatement did not bring back waiting calls of a fact

**Found by** an outside check of the fixes, by a model.

**How it showed.** None of 50 acknowledged facts was recorded, and each got a question.

**Cause.** A call that is withdrawn while it waits is recorded as cancelled. The rule against inventing facts took it for one that only a replay makes.

**Fix.** A call that was sent live and has never run gets its first run. The oracle had the same rule, and now follows the promise about reinstatements.

**What failed.** The first form of the fix also covered a call that had run and been undone, and let it record another fact unasked. `TakenBackOrdersTest` caught that.

**Test.** `ReinstatedFactTest`.
