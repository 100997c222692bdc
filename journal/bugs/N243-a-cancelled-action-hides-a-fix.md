# A cancelled action used up the pairing of a fix by hand

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A bot adds 5, another takes 5 and is revoked, and a clerk takes 5 to put the bot right. Revoking the bot left 95 for 100, and nobody was asked.
- **Cause:** `HandFixes` gave the debt to the first later add of that amount, though it was cancelled.
- **Fix:** A cancelled add is noted, in case it comes back, and leaves the debt for the next. If the same repair cancels it, [the counter's question](K8-hand-fix-counts-twice.md) goes to the next.
- **Test:** `FixByHandTest.aCancelledAddOfTheSameAmountDoesNotHideIt`.
