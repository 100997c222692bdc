# Calls that waited at one key held up every key of their partition

**Found.** Two outside checks, by models. With 100,000 calls or 32 Mi characters waiting for a service that was down, a call to another key
did not run.

**Cause.** All waiting calls were in memory, so past a bound the inbox took no packet from anybody.

**Fix.** `WaitingCalls` keeps the calls, and each lane's chain of their numbers, only in the store. `Inbox` has workers for as many lanes as
its share of memory allows. It parks the one that has waited longest, and parked lanes take turns with those that are stuck. Packets are
refused only while a million calls wait and some of them could run. A fence therefore no longer has to let calls pass when the inbox is
full.

**Test.** `WaitingCallsTest.oneKeysBacklogHoldsUpNoOtherKey_andANewLeaderDoesNotLoadIt` and `moreLanesThanFitInMemoryTakeTurns`.

**Cost, and what is left.** Keeping only the lanes in memory was considered, but a bound on those would again hold up all keys. A call that
waits across a commit writes two more small entries. The first leader after an upgrade chains the calls that it finds.

`FullInboxTest` had asserted the fault, that a call to another key does not run while 110,000 wait. It now asserts that the call runs. Its
workload and its other assertions are as they were.
