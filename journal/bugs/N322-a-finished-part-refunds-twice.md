# A resumed partition that had published all of its part refunded twice

**Found by** an outside check of the fixes, by a model.

**How it showed.** The partition went back to after its last switch, and to before it heard that the repair was done. It sent its refunds again, unasked.

**Cause.** The [redo](../going-back-in-time.md#repairs) doubted only the effects of epochs that had to end alone.

**Fix.** It doubts those of every epoch that was open when the partition found its loss.

**Test.** `LostRepairTest.alsoIfItHadPublishedAllOfItsPart`.
