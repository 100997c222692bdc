# N6608: A resume that got all its books back still ended approvals

**Fixed.** Found by `ResumeIsAFailoverTest` in one seed of 250, and by two outside checks on real nodes, by a model.

**How it showed.** A repair was `done` within its limit, and one refund still waited. After the resume that refund needed a new approval.

**Cause.** Every resume counted as a loss, after which nobody can tell what a finished repair has spent. But pages bring that back.

**Fix.** Only a resume whose books may not be whole counts so.

**Test.** `ResumeIsAFailoverTest.aLimitStillHoldsForWhatADoneRepairHasYetToSend` failed before.
