# N2031: A hot row's readers are refused for the whole repair

Found on real nodes in an outside check of the fixes of N1101 to N1120, by a model.

**Cause.** Slow old history widens the fences. That was harmless while an old wrong cell switched at once, but it now stays wrong until the frontier has passed the approval.

**Fix.** Until then, a wide fence stops only the requests that read cells which are still being written. The others run on the wrong value, and are replayed.

**Test.** `FenceTest.slowOldHistoryFencesNoReaderOfACellThatNobodyWrites`.
