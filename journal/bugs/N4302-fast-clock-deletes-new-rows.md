# N4302: A fast clock deleted an erased key's new rows

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** The coordinator's clock was 30 s ahead. A new order's call to billing, a second after `erased`, deleted her new account and bill.
- **Cause.** The caller's clock was compared with the coordinator's stamp.
- **Fix.** Each request records the last order that its partition had heard of. See [eras](../erasure-eras.md).
- **Test.** `LateAfterErasureTest.herNewCallsStand_whicheverClockIsAhead`.
