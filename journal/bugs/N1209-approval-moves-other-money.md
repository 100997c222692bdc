# Approvals of refunds let charges leave

**Found** by an outside check of orders and outside effects, by a model. Another repair had changed the sums, and no count.

**Cause.** A draft had only counts.

**Fix.** It has its money too.

**Test.** `WhatApproversSawTest.approvalsOfARefundCoverNoCharge`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
