# A customer got two corrections

**Found by** the project's own list of known issues, and reproduced by an outside check, by a model.

**How it showed.** A void that was pending for 3 s, or an unrelated service that was down, let the first correction go before the result had changed.

**Cause.** Corrections had one gate for the whole cluster. It could not stay shut for one slow receiver, so it opened at once.

**Fix.** Partitions report the repairs whose results are slow to come. The coordinator holds only those repairs' corrections, and those of follow-ups made meanwhile, for up to ten minutes. In an outage it waits as long if a follow-up is due.

**Test.** `WhatCorrectionsWaitForTest.aVoidThatIsPendingForAWhileLeadsToOneCorrection_andHoldsNoOtherRepairs`. One case of `CorrectionsInAnOutageTest` demanded the early correction, and now demands the wait and its end.

**Left.** Nobody can know which mails a result will change before its follow-up has run. So all of that repair's corrections wait, and the wait needs an end. A void that takes longer still leads to a second correction.
