# N4101: A redo paid past the limit of the repair that it finished

**Fixed:** after a [roll call](../roll-call.md), the redo and every approved repair have a limit of 0. Since [pages](../pages.md), the true limit comes back instead. Found in an outside check of the record of requests, by a model, on real nodes.

**How it showed.** A revocation was applied with a limit of EUR 5 while a service was out. The coordinator went back, and 30 refunds left, for EUR 9,000.

**Cause.** No partition keeps limits. The redo published the absent partition's part under its own number, and was limited only if some partition had reported a withheld repair.

**Test.** `ResumedCoordinatorTest.whatARedoFinishesWaitsForAnApproval` and `soDoesARepairWhoseLimitWasLoweredInTheLostTime`.
