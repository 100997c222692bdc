# An effect stood unasked when its handover was lost

**Found** by the simulator, in seed 143000371. It was listed as `re-executed`.

**Cause.** After any loss in its service, a giver stopped waiting for its taker.

**Fix.** The giver keeps a copy, and asks along the moves of its key until it has an answer. If nobody holds the key, it takes the copy back as `maybe-sent`. Of several givers only the last does, so no payment is asked about twice.

**Test.** `LostMoveTest.aBookingWhoseTakerIsLostIsStillAskedAbout`. One case of `PeoplesWordsTest` demanded that the giver stop waiting, and was replaced.
