# A posting that was kept under another cause changed its answer unasked

**Found by** an outside check of the repair engine's fixes, by a model.

**How it showed.** An agent spoilt a ledger's rate and raised its cap. After the revocation a posting was over the cap, and so `now-rejected`. Its nearest run had the right rate.
It was kept. The ledger then had 200, 9,000 stayed charged, and nothing was open.

**Cause.** `Judge.judge` asked `SideQuestions` only about a revision with no doubt, and a kept doubt is still one.

**Fix.** Once a posting is kept, `answer-changed` is asked over that doubt, which the revision still has beneath it (`Doubt.beneath`). When that is kept too, the revision is as it would have been.

**Rejected.** Putting the advice into the first question, which a keep of its whole group would pass over.

**Test.** `PostingAnswerTest.aPostingThatIsKeptUnderAnotherCauseIsAskedAboutNext`.
