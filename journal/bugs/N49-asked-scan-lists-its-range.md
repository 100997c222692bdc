# A scan under a question was redone without its limit

**Found.** An outside check of the engine, by a model. A fact had scanned an emptied queue with a limit of 1. Its repair listed all 300,000
restored rows, and was not done after 300 s.

**Cause.** The reads of a question were refreshed over the whole range that the scan had covered.

**Fix.** The scan is refreshed to one key more than it found, which is enough to show that it no longer holds, and its range ends there.

**Test.** `RepairsEndTest.anActionThatIsAskedAboutDoesNotRecordAllThatItsScanWouldNowCover`.
