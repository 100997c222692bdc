# N2044: A rejection whose text changes raises no decision

**Found** by an outside check of the clients' fixes, by a model. "Short by 850" became "short by 50", and credits of 850 were never listed.

**Cause.** All rejections have the same value, and a revision notes only whether one would now succeed.

**Fix.** A refused query's revision has the reason of its replay. Where that differs from the first, so does the value that its receipt covers. No format changes.

**Dropped.** Hashing every rejection's text would change values that older repairs have stored in their reads.

**Tests.** `NoReadIsLostTest`, in all four clients, and `EveryAnswerIsCitedTest.soIsWhatRestsOnARejectionsText`.
