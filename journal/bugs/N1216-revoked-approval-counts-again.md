# A revoked operator's approval counted again

**Found** by an outside check of orders and outside effects, by a model. It did so after `unblock`.

**Cause.** Only the present block was looked at.

**Fix.** A revocation removes the approvals.

**Test.** `WhatApproversSawTest.aRevokedOperatorsApprovalStaysVoidWhenItIsUnblocked`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
