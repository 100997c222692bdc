# N2044: A rejection whose text changes raises no decision

**Found** by an outside check of the clients' fixes, by a model. "Short by 850" became "short by 50", and credits of 850 were never listed.

**Cause.** All rejections have the same value, and a revision notes only whether one would now succeed.

**Fix.** None was tried. A revision would have to store the new text, and the oracle judge it.

**Test.** `EveryAnswerIsCitedTest.soIsWhatRestsOnARejectionsText`, expected to fail.
