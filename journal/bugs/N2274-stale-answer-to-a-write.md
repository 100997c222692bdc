# N2274: Reading again does not end a refusal for a write's stale answer

**Found** by a second outside check of the clients' fixes, by a model. A session and the command line stayed `stale-receipt`.

**Cause.** That answer goes only when its write succeeds again, and that write is refused too.

**Fix.** Once a refusal has named that answer, the same call no longer cites it: its input is older than the answer. The answer goes when the call has a new one.

**Rejected.** Dropping it at any read would save a write whose author still holds the old answer.

**Test.** `NoReadIsLostTest.whatAWriteWasToldIsARead_andMakingThatWriteAgainEndsItsRefusal`, which failed before.

**A later check** found that two stale calls kept each other from being made again on the command line. As in a session, a repeat now leaves out the answers whose own repeat has been refused. Over MCP, a read of some fields did not drop the rejection of an edit. `NoReadIsLostTest.twoStaleRejectionsDoNotKeepEachOtherFromBeingMadeAgain` and `McpCitingTest.anyReadOfItsRowEndsARefusalForAnEditsRejection` failed before.

**Limit.** Whoever cannot make that call again needs a new session, `--forget-reads` or `decisions_list`. So does an MCP task with several such calls.
