# N1111: A waiting request spends money that never was

Found on real nodes in an outside check of repairs, by a model.

**Cause.** A counter switched while an older action's new call was still to come.

**Fix.** No cell now switches before the frontier has passed the order (`Publisher.order`). So keys are repaired later, and a rejected request waits longer.

**Test.** `FinalValuesTest.aWaitingRequestCannotSpendWhatAReplayElsewhereCollects`.
