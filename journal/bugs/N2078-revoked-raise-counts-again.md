# A revoked operator's late approval counted after `unblock`

**Found** by an outside check of the permits and approvals, by a model, on real nodes.

**Cause.** Done repairs were passed over.

**Fix.** Those that wait are not.

**Test.** `WhatApproversSawTest.aLateApprovalStaysVoidWhenItsAuthorIsUnblocked`.
