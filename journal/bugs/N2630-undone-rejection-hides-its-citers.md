# Revoking a rejected request hid the writes that cited its rejection

- **Found by:** An outside check of the clients, by a model.
- **How it showed:** A purchase was rejected on a wrong stock, and its session credited the customer. Once the purchase was revoked, revoking the stock's author asked nobody about the credit. In the other order, the open decision vanished.
- **Cause:** A cancelled run and a rejection both had no answer cells, so cancelling changed no citation. And a cancelled request is not replayed, so nothing found that it would succeed.
- **Fix:** A refused request is cancelled to a run with a text of its own, whose answer differs from the rejection's. Its citers are asked at once, as a query's are.
- **Test:** `UndoneRejectionTest`.
- **Not done:** Giving every cancelled refusal the new answer would make `verify` fail on data whose citers an earlier release never asked. Those stay unasked. The oracle tells them by the missing text, so the test, not the oracle, holds the engine to writing it. The simulator's clients cite no rejections.
- **Done later:** 0.5.0 gave no receipt for a refusal, but a repeat under 0.6.0 could get one. Calling every cancelled refusal changed would have refused new citations, and still asked no old citer. So each partition reads its revisions once after the upgrade, and a follow-up cancels each unmarked refusal again, which asks whoever has cited it (`EarlierUndos`). `whoeverCitesOneThatAnEarlierReleaseUndidIsAskedToo` failed before. A first try ran the pass only where answers had registered readers, and missed citers in the same partition. The oracle's allowance stays, for a store that is verified before the follow-up.
- **Cost:** A decision for a write that cited a right rejection, if that request is revoked and the write is not. Each undone refusal takes 28 more bytes.
