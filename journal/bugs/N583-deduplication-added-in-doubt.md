# A compensation in doubt was repeated because a later release declared deduplication

**Found by** a reading of the code that followed an outside check's lead, by a model.

**How it showed.** The receiver had promised nothing when it got the key.

**Cause.** The lifetime was held to the release of the time for sends only.

**Fix.** Each operation records the lifetime that was declared when it left.

**Test.** `PatienceTest.aVoidInDoubtIsNotRepeatedBecauseALaterReleaseSaysThatKeysAreRemembered`.
