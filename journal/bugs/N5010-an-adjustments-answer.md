# An adjustment's answer replaced that of the whole charge

**Found by** an outside check of the core, by a model.

**How it showed.** A charge of 300 was adjusted by -200. Its result handler ran again on that answer in place of the first, so the books said that -200 was paid.

**Cause.** The result's action has one answer, to what the receiver holds. After an adjustment no answer is about all of that.

**Fix.** A kind with a result handler is reversed in full and sent again, so the answer is about the right sum.

**Not chosen.** A second result's action for the adjustment is right for a handler that adds, and wrong for one that sets. Keeping the first answer is wrong for both.

**Cost.** Such a kind takes two requests where it took one.

**Test.** `AdjustmentsTest.aResultHandlerGetsTheAnswerAboutTheWholeSum`, seen to fail.
