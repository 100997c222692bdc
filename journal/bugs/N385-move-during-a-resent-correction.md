# A message that moves while its resent correction is in doubt is withdrawn

**Found by** an outside check of the fixes, by a model.

**Cause.** The offshoot takes its origin's wish to be rid of the message, while netting gives the message to the twin.

**Fix.** The origin takes the offshoot's correction over, with its doubt, before it gives the message away. See [the design](../news-of-moved-effects.md).

**Test.** `BouncedCorrectionsTest.aMessageThatMovesWhileItsResentCorrectionIsInDoubtIsNotWithdrawn`.
