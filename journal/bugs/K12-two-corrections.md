# A customer got two corrections

**Found by** the project's own list of known issues, and reproduced by an outside check, by a model.

**How it showed.** A void that was pending for 3 s, or an unrelated service that was down, let the first correction go before the result had changed.

**Cause.** Corrections had one gate for the whole cluster. It could not stay shut for one slow receiver, so it opened at once.

**Fix.** Partitions report the repairs whose results are slow to come. The coordinator holds only those repairs' corrections, and those of follow-ups made meanwhile, for up to ten minutes. In an outage it waits as long if a follow-up is due.

**Test.** `WhatCorrectionsWaitForTest.aVoidThatIsPendingForAWhileLeadsToOneCorrection_andHoldsNoOtherRepairs`. One case of `CorrectionsInAnOutageTest` demanded the early correction, and now demands the wait and its end.

**Left.** A void or an outage of over ten minutes can still lead to a second correction. Both are true, and no effect is corrected twice for one change.

**Why it stays.** A rebooking's answer runs a handler, which may write anything, and so change any later mail. Take two repairs that are the same while the void is pending. In one the answer will change
another mail to Ann, and in the other it will not. The first wants her correction held, and the second wants it sent. Nothing tells them apart before the answer comes.

**Tried.** With no end to the wait, the expected failure passes. But every recipient of that repair then keeps a wrong mail for as long as one void takes, up to 45 days, and three tests that demand the correction fail:
`aVoidThatStaysPendingIsWaitedForOnlySoLong`, `aVoidThatIsPutOffForADayHoldsNothing` and one case of `CorrectionsInAnOutageTest`. That is the worse bug, so it was not landed.

**Considered.** A question after ten minutes has the same cost whenever nobody answers, and a person knows no more than Unpick does. Holding only the recipients that the result's own action wrote to misses those that it reaches through calls and readers, as with a mail service.

**Checked again.** That argument is too strong for a void with no rebooking: its follow-up is known in advance, so a plan could find exactly the recipients whom it will touch. But the choice stays for those. At the tenth minute, a void that will be confirmed
in the eleventh looks the same as one that will be refused after weeks. One correction needs the wait in the first case, and a timely one forbids it in the second. A longer or narrower wait only moves the limit.
