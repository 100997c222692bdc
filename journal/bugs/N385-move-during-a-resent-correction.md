# A message that moves while its resent correction is in doubt is withdrawn

**Found by** an outside check of the fixes, by a model.

**Cause.** The offshoot takes its origin's wish to be rid of the message, while netting gives the message to the twin.

**Not fixed,** and not tried, for lack of time. The offshoot would have to move with the message, or end with its doubt once the origin has given that away.

**Test.** `BouncedCorrectionsTest.aMessageThatMovesWhileItsResentCorrectionIsInDoubtIsNotWithdrawn`, which is expected to fail.
