# A plan could not be stopped by one who had applied it

**Found** by an outside check of the permits and approvals, by a model, on real nodes.

**Cause.** Any colleague's addition refused the stop.

**Fix.** Only one since its author's own approval does. Otherwise `discard` says what was read.

**Test.** `WhatApproversSawTest.whoeverHasAppliedAPlanWithItsAdditionsMayStopIt`.
