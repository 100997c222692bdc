# An answer was dropped, or invented, while the copy of its effect's release was missing

**Found by** [the simulator](../changing-kinds.md), once its deployments changed kinds.

**How it showed.** A booking had no result, or a result ran with an empty answer.

**Cause.** The newest release stood in for the missing one, and may declare another result handler, or none.

**Fix.** The answer is kept, and listed as `kind-missing`, until the copy is back.

**Test.** `DeliveryTest.anAnswerWaitsForTheCopyOfTheReleaseThatSentItsEffect`.
