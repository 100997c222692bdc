# N4307: A chain of calls brought an erased row back

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** Billing was down for her order and her erasure. On its return it called the shop back, which stored her address.
- **Cause.** Only the direct caller's clock was looked at, and that had run after the order.
- **Fix.** Every call has the era of the request at its root. See [eras](../erasure-eras.md).
- **Test.** `LateAfterErasureTest.aChainOfCallsThatOutlastsTheErasureLeavesNoRow_andStillReachesOtherKeys`, and `aCallThatARepairAddsBehindALateOneLosesItsWritesToo`.
