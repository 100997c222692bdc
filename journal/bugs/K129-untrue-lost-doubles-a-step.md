# An untrue `lost` doubles a step

**Found** by a reading of the manual and the journal, by a model. It is still open.

**Why.** A receiver that keeps an error under a key answers alike whether or not it had acted. The old key then never gets a truly lost step through, [as was seen](../refused-compensations.md), and a new key doubles one that was not lost. Only the person's word tells them apart.

**Test.** `OpenEffectBugsTest.norDoesAnUntrueAnswerThatItWasLost`, expected to fail.
