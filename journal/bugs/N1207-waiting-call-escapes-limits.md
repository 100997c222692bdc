# A changed call escaped every limit

**Found** by an outside check of orders and outside effects, by a model. EUR 100,000 left under a limit of 5.

**Cause.** Its effects looked live.

**Fix.** Calls, results and postings carry the repair that pays for their [permits](N1205-stop-sends-withheld-effects.md).

**Test.** `PermitsTest.andWhatACallPaysThatWasChangedOnItsWay`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
