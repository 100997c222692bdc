# A call ran version 2 under version 1's key

**Found.** An outside check of the core, by a model. Two versions took the same input with different key fields, and the higher one ran with
the lower one's key.

**Cause.** A call ran the highest version whose input fitted. Nothing compared that version's key with the one that the call was sent to.

**Fix.** A version takes a call only if it finds that key in the input, live and in a replay. A call from before this release is still
replayed by the version that ran it.

**Test.** `WaitingCallsTest.aCallRunsOnlyAVersionThatHasItsKey`.
