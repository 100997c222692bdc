# Approvals were dropped or demanded for no true reason

**Found** by an outside check of orders and outside effects, by a model. It showed in four ways.

**Causes.** An approval of a queued repair was only recorded. A second approval replaced the first once live traffic had passed its limit. Any growth was blamed on any repair since the approval. A size that was unknown in an outage was never judged again.

**Fix.** The first two count. The approved draft follows live traffic, and is compared as soon as the plan is drafted again. A plan is sized when the outage ends.

**Tests.** `WhatApproversSawTest`: `approvalsCountThatComeBeforeARepairIsSized`, the start of `whatTwoHaveAppliedTakesTwoToStop`, `liveTrafficAndAnUnrelatedRepairVoidNoApproval` and `aPlanThatWasAppliedInAnOutageSaysAfterwardsThatOneIsEnough`.

**What remains.** Traffic that comes while the plan has no draft cannot be told from the other repair's doing by counts, so it still voids the approval. The reason no longer blames that repair.
