# `happened` for a pending void could land on the rebooking

**Found by** a reading of the code that followed an outside check's lead, by a model.

**How it showed.** If the void was confirmed meanwhile, the rebooking counted as done, with no answer.

**Cause.** A pending step is no decision, so its word has no `seen`.

**Fix.** For a rebooking, `happened` needs `seen` or the receiver's answer.

**Test.** `LateNewsTest.happenedForAVoidThatIsConfirmedMeanwhileDoesNotLandOnTheRebooking`.
