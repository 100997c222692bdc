# N2048: After a rejected query, writes needed its service

**Found** by an outside check of the clients' fixes, by a model. They were `unavailable` while it was down. The fix of N1501 caused it.

**Cause.** The node made the receipt, and so had to mark it for checking at its source.

**Fix.** The partition makes it, as for any answer.

**Test.** `EveryAnswerIsCitedTest.aRejectionIsCitedWhileItsServiceIsDown`.
