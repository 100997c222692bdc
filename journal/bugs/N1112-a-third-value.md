# N1112: An unchanged row is missing during a repair

Found on real nodes in an outside check of repairs, by a model.

**Cause.** A key switched once the frontier had passed its own last change.

**Fix.** No cell now switches before the frontier has passed the order (`Publisher.order`). So keys are repaired later, and a rejected request waits longer.

**Test.** `FinalValuesTest.aRowThatAReplayElsewhereCreatesAgainNeverVanishes`.
