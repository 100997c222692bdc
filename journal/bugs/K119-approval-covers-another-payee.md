# An approval covered a payee that its plan had not shown

**Found** by a reading of the manual and the journal, by a model. Another repair had changed the payee, and no count or sum.

**Cause.** A draft was only counts.

**Fix.** It also has a sum of hashes of its effects' kinds and references.

**Test.** `WhatApproversSawTest.norDoTheyCoverAnotherPayee`.

**What failed.** To refuse any other sum of hashes voided the approval of a plan that had only shrunk (`OutdatedPlansTest`), so it is compared only at an equal count. Other values, and a swap in a plan that shrinks, are still missed. They need the approved draft itself to be kept.
