# A payment that was left was sent by a later repair, unasked

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** A refused payment was answered with `leave`. A repair changed its amount, and it went out.

**Cause.** The repair dropped the refused operation, and with it the only reason to ask.

**Fix.** An entry that was left gets the question `left-before` when a repair changes it. The other effects of a correction that was left stay left.

**Test.** `PeoplesWordsTest.aPaymentThatWasLeftIsAskedAboutAgainWhenARepairChangesIt`.
