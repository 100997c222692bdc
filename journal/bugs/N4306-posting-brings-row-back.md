# N4306: A repair's posting brought an erased row back

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** She was erased in the shop and in billing. A repair of her order then gave her an account with her name, at -290.
- **Cause.** Postings are requests, and no request counted as earlier than an erasure.
- **Fix.** A posting has its sender's era. It loses its writes, and its handler's outside effects stay unsent if a repair has caused it. See [eras](../erasure-eras.md).
- **Test.** `LateAfterErasureTest.aRepairsPostingsNeitherChangeHerNewAccountNorMailHer`.
