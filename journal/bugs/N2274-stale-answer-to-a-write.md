# N2274: Reading again does not end a refusal for a write's stale answer

**Found** by a second outside check of the clients' fixes, by a model. A session and the command line stayed `stale-receipt`.

**Cause.** That answer goes only when its write succeeds again, and that write is refused too.

**Fix.** Once a refusal has named that answer, the same call no longer cites it: its input is older than the answer. The answer goes when the call has a new one.

**Rejected.** Dropping it at any read would save a write whose author still holds the old answer.

**Test.** `NoReadIsLostTest.whatAWriteWasToldIsARead_andMakingThatWriteAgainEndsItsRefusal`, which failed before.

**Limit.** Whoever cannot make that call again, or has stale answers of several, may need a new session, `--forget-reads` or `decisions_list`.
