# Most ways to approve set no limit

**Found** by a reading of the manual and the journal, by a model. The API set none, and nothing set one in money.

**Cause.** The command line and the console each chose a count by themselves.

**Fix.** `AskedLimits` sets both from the draft. A follow-up that moves money which the plan did not show now waits.

**Test.** `PermitsTest.anApprovalThatNamesNoLimitHasOneInProportionToItsPlan_whichAnotherRenews`.

**What remains.** An approval that comes before any draft has no default, and `ordersSeen` and `draftSeen` are still optional. To demand them would break every program that approves at once.
