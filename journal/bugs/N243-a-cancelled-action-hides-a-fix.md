# A cancelled action uses up the pairing of a fix by hand

**Open.**

**Found by** an outside check of the fixes, by a model.

**How it showed.** A bot adds 5, another takes 5 and is revoked, and a clerk takes 5 to put the bot right. Revoking the bot leaves 95 for 100, and nobody is
asked.

**Cause.** `HandFixes` gives the debt to the first later add of that amount, though it is cancelled, and does not go on to the next.

**Tried.** Nothing yet.

**Test.** `CancelledActionHidesFixTest`, expected to fail.
