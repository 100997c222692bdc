# One void with a long `Retry-After` held every later correction

**Found by** an outside check of the outbox, connectors and clients, by a model.

**How it showed.** An unrelated repair's correction was still waiting after 75 s, and would have for days.

**Cause.** A void counted as imminent until it had failed six times, however far off its next try was.

**Fix.** Once a receiver has put it off, it holds [only its own repair](K12-two-corrections.md), and only if its next try comes soon.

**Test.** `WhatCorrectionsWaitForTest.aVoidThatIsPutOffForADayHoldsNothing`.
