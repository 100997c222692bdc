# A late report is dropped if its effect has moved

**Found by** an outside check of the fixes, by a model.

**Cause.** It names the giver, and the operation is the taker's under a new number.

**Fix.** The report [follows its key](../news-of-moved-effects.md). It ends a doubt that has moved, or asks a person if the step was written off. So does a refund that was written off before its payment moved.

**Tests.** `LateNewsTest.aPaymentThatMovedInDoubt_wasCalledLostAndArrivesIsAskedAbout` and the two after it.
