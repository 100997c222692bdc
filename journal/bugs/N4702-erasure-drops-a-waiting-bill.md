# An erasure dropped a bill that waited to be sent

**Found by** an outside check of cases from public bug reports, by a model.

**How it showed.** A sale was inserted and its customer erased while the adapter was down. It was never charged, and nobody was asked.

**Cause.** The erasure took her rows out of commits that Unpick did not have yet.

**Fix.** `unpick.unreported` keeps those commits whole until they have been reported. See [erasing in a database](../erasing-in-a-database.md).

**Test.** `ErasureWithRulesTest.aBillThatWaitsIsChargedBeforeItIsErased`.
