# An open plan put follow-ups off for as long as small repairs kept coming

**Found by** an outside check of history, by a model.

**How it showed.** A voided booking kept its result, and no correction left.

**Cause.** Beside a plan, a follow-up waited for a minute without any repair.

**Fix.** The minute counts from the last follow-up.

**Test.** `WhatCorrectionsWaitForTest.smallRepairsBesideAnOpenPlanDoNotPutFollowUpsOff`.
