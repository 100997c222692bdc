# An effect that was left was sent when a repair moved it to another action

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** A refused booking went out against `leave`. A label that was left standing was booked again.

**Cause.** Netting moved only what receivers held, and offered nothing that was left.

**Fix.** The book keeps the set of effects that were left, and each round offers them. One that was never sent passes on the person's word, so its twin is asked about.

**Test.** `PeoplesWordsTest.aBookingThatWasLeftIsAskedAboutWhenARepairOnlyMovesIt`, `alsoIfItGoesInOneRepairAndComesInAnother` and `whatWasLeftStandingServesAnotherActionThatNeedsTheSame`.

**Cost.** Each round reads the effects that were left. One that an earlier release left joins the set only when a repair changes it.
