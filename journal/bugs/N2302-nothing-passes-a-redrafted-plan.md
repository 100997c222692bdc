# N2302: Nothing overtook an applied plan while it was drafted again

Found on real nodes in an outside check of approvals, by a model. A revocation of one action waited 35 s.

**Cause.** Only a repair that had its turn could be overtaken. One that is first compared with what was approved has none yet.

**Fix.** It counts as the one ahead while other approved repairs wait behind it. What they change in it shows in that comparison.

**Test.** `PlansInOutagesTest.norDoesOneThatIsOnlySlowToBeDraftedAgain`, which failed before.
