# N1120: An old revocation bars overtaking

Found on real nodes in an outside check of repairs, by a model.

**Cause.** Every revocation in force counted as the slow repair's own.

**Fix.** Only what that has used counts now.

**Test.** There is no test of its own.
