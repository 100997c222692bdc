# A revoked operator's approval counted again

**Found** by an outside check of orders and outside effects, by a model. It did so after `unblock`.

**Cause.** Only the present block was looked at.

**Fix.** A revocation removes the approvals.

**Test.** `WhatApproversSawTest.aRevokedOperatorsApprovalStaysVoidWhenItIsUnblocked`.

**Not checked.** No test was run without the fix, and the first case was not run again on real nodes.
