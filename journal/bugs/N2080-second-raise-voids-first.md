# A higher late approval voided the first

**Found** by an outside check of the permits and approvals, by a model, on real nodes.

**Cause.** It did not join it.

**Fix.** It does, and the lower limit holds.

**Test.** `WhatApproversSawTest.ofTwoLateApprovalsTheLowerHolds`.
