# N1414: A stale save brought an earlier wrong value back unasked

- **Found by** an outside check of attached databases, by a model.
- **Cause.** Only the value that the undo replaced was kept, only 64 for a row, and only for a day (K231).
- **Fix.** Each value that an undone update wrote has an entry of its own, which counts until history expires past it.
- **Test.** `ValuesTest.aStaleSaveOfAnyUndoneValueIsAskedAbout` and `aStaleSaveIsAskedAboutDaysLater`.
- **Cost and limits.** A sound write of such a value is asked about too. The entries are never deleted.
