# A partition that lost a stop sent the withheld effects

**Found by** an outside check of the fixes, by a model.

**How it showed.** A repair was withheld and then stopped, and a partition was resumed to in between. Its 20 refunds left, and the redo charged all 20 again.

**Cause.** The coordinator had released the stopped repair when its take-back ended. The partition obeyed that before the [redo](../going-back-in-time.md#repairs) had taken it back there.

**Fix.** While a redo is under way, a partition goes on withholding what it reports as withheld.

**Test.** `LostRepairEffectsTest.norIfTheStopIsWhatWasLost`.
