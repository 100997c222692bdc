# Calls that waited for one service filled the heap of the other 49

**Found.** An outside check with 50 services, by a model. After 46,000 calls of 16 KB a node exited.

**Cause.** Each partition kept up to 32 Mi characters of waiting calls in memory, and a node led 17.

**Fix.** Waiting calls stay in the store: see [N102](N102-waiting-calls-hold-all-keys.md).

**Test.** `WaitingCallsTest.oneKeysBacklogHoldsUpNoOtherKey_andANewLeaderDoesNotLoadIt`.
