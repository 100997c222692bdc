# A posting that was open at a resume ran as for the first time

**Found by** an outside check of the fixes, by a model.

**How it showed.** Sender and ledger were both resumed. The sender repeated the posting under its key, which the ledger had lost, and the handler's payment left again.

**Cause.** A ledger deduplicates only as long as it has not gone back.

**Fix.** A repeat says since when an earlier attempt may have run. A ledger that has been resumed since then runs it as one that may have run, so its effects await a decision. That covers a lost answer with only the ledger resumed, too.

**Test.** `DoubtPassesOnTest.norDoesAPostingThatBothItsEndsHaveLost`.

**Cost.** It compares two nodes' clocks, with a minute's allowance. So a posting that loses its answer in the first minute after a resume can raise a needless question.
