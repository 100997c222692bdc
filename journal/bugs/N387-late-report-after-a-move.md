# A late report is dropped if its effect has moved

**Found by** an outside check of the fixes, by a model.

**Cause.** It names the giver, and the operation is the taker's under a new number.

**Not fixed,** and not tried, for lack of time. The giver would have to keep a note of it, and ask a person or pass the report on.

**Test.** `LateNewsTest.aPaymentThatMovedInDoubt_wasCalledLostAndArrivesIsAskedAbout`, which is expected to fail.
