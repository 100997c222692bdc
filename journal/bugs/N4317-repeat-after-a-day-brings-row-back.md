# N4317: A request that was repeated after a day brought an erased row back

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** Her insert, sent again after 26 hours under its idempotency key, ran anew. The manual promised its first answer until history expires.
- **Cause.** Idempotency keys leave the index after 24 hours.
- **Fix.** While an erased key has no row, a request is looked for among its erased actions, the 1,024 oldest under each of the key's terms. Only the very same request counts, so a key may still be used for another after a day.
- **Test.** `LateAfterErasureTest.herRequestIsNotRunAgain_thoughItsKeyIsOverADayOld`.
