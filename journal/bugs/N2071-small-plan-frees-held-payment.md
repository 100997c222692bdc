# A plan of EUR 1 freed a held EUR 90,000

**Found** by an outside check of the permits and approvals, by a model, on real nodes.

**Cause.** The later repair pays for the whole move, and had no limit in money.

**Fix.** It has [a default one](K211-no-default-limits.md), unless it is approved before it is drafted.

**Test.** `PermitsTest.anApprovalThatNamesNoLimitHasOneInProportionToItsPlan_whichAnotherRenews`.
