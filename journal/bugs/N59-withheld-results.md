# A withheld repair sent messages through the results of effects that moved

**Found by** an outside check of the outbox, connectors and clients, by a model.

**How it showed.** 300 bookings moved under a limit of 0, and 600 notices left.

**Cause.** Nothing is sent for a move, so it was not withheld. But it undid one result and ran another, whose effects no limit counts.

**Fix.** An entry whose result is out of step stays `WITHHELD`, and its result is left alone there. The pairing itself goes on, so later repairs do not wait.

**Test.** `CompensationTest.theResultOfAnEffectThatMovesWaitsWhileItsRepairIsWithheld`.
