# Two bounces corrected one message twice in one correction

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** A notice went from 9 to 5 to 3, both corrections bounced, and their group was answered `send`. `compose` got 9 to 3 and 5 to 3.

**Cause.** Each failure has an entry of its own, which waited only for its origin, and the second failure did not update the first.

**Fix.** An entry waits for any other of its message, a correction takes each message once, and a failure updates its siblings. The project's own random stories had shown the doubled key, and it was wrongly taken to be harmless. They now forbid it.

**Test.** `BouncedCorrectionsTest.twoBouncesAreMadeUpForByOneChange`.

**A crash on the way.** Confirming a merged correction could end another member's work through their family, before that member had been confirmed. All members are now confirmed first. `RandomBouncesTest` found it.
