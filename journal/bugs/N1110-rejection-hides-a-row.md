# N1110: A waiting rejection makes a saved row vanish

Found on real nodes in an outside check of repairs, by a model.

**Cause.** Cells switched although a waiting replay had read them.

**Fix.** `DraftParts` now holds them. No cell now switches before the frontier has passed the order (`Publisher.order`). So keys are repaired later, and a rejected request waits longer.

**Test.** `FinalValuesTest.aWaitingRequestSwitchesNoRowThatAWaitingReplayHasRead`.

The simulator had met it as seed 150012720 (K111).
