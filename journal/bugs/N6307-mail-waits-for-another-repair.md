# N6307: A correction waited for a finished step while any repair was applying

**Found by** an outside check of clients' records, by a model, on real nodes.

**How it showed.** A mail waited for a refused refund. An unrelated revocation then waited for an absent service. The refund arrived, and the mail still named it as what it waited for, until that revocation was done.

**Cause.** Steps are reviewed again once one has ended and no follow-up is due. The test for that was that no repair at all is being applied.

**Fix.** Only an automatic repair counts. A repair that changes the mail itself holds it anyway.

**Test.** `WhatCorrectionsWaitForTest.aMessageFollowsItsStepWhileAnotherRepairIsApplying`, which was seen to fail.
