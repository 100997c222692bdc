# N2260: The rejection of a write has no receipt

**Found** by a model that wrote one set of cases for all clients. A purchase is rejected with "It costs 99", a credit follows, and the repair of that price asks nobody.

**Cause.** Only queries' rejections and null answers had receipts, and a replay gave only a query its new reason.

**Fix.** Every recorded refusal has a receipt, and so has every answer of an answering handler. A replay gives any refused request its new reason. A session bundles answers like earlier reads, so they no longer count among its 256 rows. N2274 is the way out of a stale one. The rejection of an edit is a read of its row.

**Test.** `NoReadIsLostTest.whatAWriteWasToldIsARead_andMakingThatWriteAgainEndsItsRefusal`, `theRejectionOfAnEditIsAReadOfItsRow` and `moreRejectionsThanARequestCanCarryAreAllCited`. They failed in all four clients before.

**Cost.** A session that only writes now cites its rejections. So one that is never ended gets more questions, and is refused once a rejection has been repaired, or has expired while the session was idle for a day.
