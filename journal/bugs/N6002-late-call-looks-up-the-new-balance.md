# N6002: Late calls spent the new balance through a look-up

- **Found by** an outside check of the last fixes, by a model.
- **How it showed.** As [N5408](N5408-late-calls-spend-the-new-balance.md), but the payout read its own key with `lookUp`. 300 were paid out of a balance of 100.
- **Cause.** `EmptyKey` passed every look-up on, and so did the oracle.
- **Fix.** A late action finds its own key empty that way too, and records no such read.
- **Test.** `LateAfterErasureTest.aLateCallCannotSpendHerNewBalance`, with `looked-up`.
