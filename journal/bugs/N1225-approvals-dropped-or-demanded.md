# Approvals were dropped or demanded for no true reason

**Found** by an outside check of orders and outside effects, by a model. It showed in four ways.

**Causes.** An approval of a queued repair was only recorded. A second approval replaced the first once live traffic had passed its limit. Any growth was blamed on any repair since the approval. A size that was unknown in an outage was never judged again.

**Fix.** The first two count. The approved draft follows live traffic, and is compared as soon as the plan is drafted again. A plan is sized when the outage ends.

**Tests.** `WhatApproversSawTest`: `approvalsCountThatComeBeforeARepairIsSized`, the start of `whatTwoHaveAppliedTakesTwoToStop`, `liveTrafficAndAnUnrelatedRepairVoidNoApproval` and `aPlanThatWasAppliedInAnOutageSaysAfterwardsThatOneIsEnough`.

Traffic that came while the plan had no draft still voided the approval, until drafts were [compared by what they change](K119-approval-covers-another-payee.md) (`UnreadChangesTest.trafficWhileAPlanHasNoDraftVoidsNoApproval`).
