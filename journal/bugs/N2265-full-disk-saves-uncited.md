# N2265: On a full disk the command line saved a write without its read

**Found** by an outside check of the clients' fixes, by a model. A credit of a wrong price was never listed.

**Cause.** The check of the state folder wrote an empty file. Empty reads were skipped.

**Fix.** The check writes bytes. A read that cannot be noted leaves an empty file if it can, and that is stale until the read is repeated.

**Test.** `ReadLogTest.aReadThatWasNotNotedWholeStopsWritesUntilItIsMadeAgain`.
