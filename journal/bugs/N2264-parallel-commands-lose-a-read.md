# N2264: A command lost a read that another was marking

**Found** by an outside check of the clients' fixes, by a model. Of two writes from a repaired price, one was saved.

**Cause.** A file that was renamed after the listing had no date, and so counted as too old.

**Fix.** Such a file stays listed, and opening it starts the command's search again. The folder is listed until no name has gone.

**Test.** `ReadLogTest.aReadIsCitedWhileAnotherCommandMarksIt`.
