# A decision that waited 37.5 days was dropped

**Found** by a reading of the manual and the journal, by a model. Its answer got `not-found`, effects that had waited for it left, and a payment could stay reversed with no replacement.

**Cause.** [Lapses](../thirty-days.md) bounded the disk that a forgotten decision holds.

**Fix.** Nothing lapses by age. Only a decision that a resume brings back below the horizon is still listed as `lapsed`, since it was answered once and no order can reach it. An effect stays answerable even then. That also ends the stale note on a lapsed effect (K118).

**Cost.** An open decision keeps the cluster's history from its time on, and disks fill until it is answered. Earlier history expires. Keeping only its dependents was not tried: a replay with other values can read any later action.

**Tests.** `LapseTest`, `LapsedStepsTest` and `CorrectOnceTest.whatWaitsForAForgottenDecisionNeverLeavesByItself`. They replace tests that demanded a lapse. The simulator no longer excuses one.
