# The bounce of an old correction hides a later one that arrived

**Found by** an outside check of the fixes, by a model.

**Cause.** Entries from before 0.4.0 have no record of their corrections in order, so the belief falls back to what the failed one was to take back.

**Fix.** `EarlierCorrections.told` rebuilds that record from the entry's listings, when `failed` comes or the message moves. Each correction ends where the next begins.

**Test.** `BouncedCorrectionsTest.anEarlierReleasesBounceDoesNotHideItsLaterCorrection`.
