# K143: Epochs run out after 260,000 revocations

Found in a reading of the manual and the journal, by a model. K232 is the same bug.

**Cause.** An epoch's two spaces were its number plus an offset, in 31 bits.

**Fix.** The spaces now go round. Two epochs would share one only if a billion numbers were used within one retention period, which nothing checks.

**Test.** `ManyEpochsTest`.
