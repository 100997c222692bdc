# An approval covered a payee that its plan had not shown

**Found** by a reading of the manual and the journal, by a model. Another repair had changed the payee, and no count or sum.

**Cause.** A draft was only counts.

**Fix.** Each partition adds up a hash of what its draft changes (`RunHash`), up to a few clock values (`Digests`). The coordinator keeps the sums up to where the plan was whole, and has the next draft add up to the same places (`LastDraft`). Live traffic lies after those. Any difference goes into the draft's `drift`, which an approval quotes.

**Tests.** `UnreadChangesTest`, and `WhatApproversSawTest.norDoTheyCoverAnotherPayee`.

**What failed.** A hash of the payees alone missed other values, and a swap in a plan that shrank. A plan of which another repair has only done a part is known by the two hashes cancelling. So they do if that repair has undone a part, so no count may have grown either.

**Cost.** Two plans that change the same action can no longer be read together and applied one after the other. Nor can one whose previewed serial numbers live traffic has taken, once any repair has published.
