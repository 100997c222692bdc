# K414: A held action went back to an older payment than its receiver had

**Found** by [a random test](../holding-at-released-results.md#cost) of the rule for holds, by a model, in one seed of 500.

**How it showed.** A sale is charged 11. A withheld repair makes that 21, a second 23, and a third takes the second's change back. The first is approved, and 21 is paid. A fourth repair puts the sale in doubt, and held it at 11, so `keep` refunded 10.

**Cause.** The outbox drops a withheld change that the next repair changes back. The rule for released revisions did so only for a change back to the last released results. So it took the third revision to wait behind the second for good.

**Fix.** A revision waits behind the last one that it goes back to, and otherwise behind the one before it (`RelapseRulings.behind`). The oracle walks the revisions backwards by the same rule of [replay](../../docs/internals/replay.md#relapses).

**Rejected.** Holding at what the outbox says that the receiver has. A replay must follow from the record alone, and a caller's results leave from other partitions.

**Measured.** The random test now demands that a held sale equals what has been paid, and not just any earlier balance. Three of 1,500 seeds failed that, and one was this bug.
In the other two (886 and 1377) the sale is held at the result of a repair that needs no more approval, whose payment still waits in the outbox behind a withheld take-back. A `keep` there adds no payment to the one that was already due.

**Test.** `WithheldResultsTest.soDoesOneThatAWithheldChangeHadReplacedForAWhile` failed before.
