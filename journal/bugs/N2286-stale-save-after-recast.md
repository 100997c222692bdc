# N2286: A stale save passed unasked after `{"as": "adds"}`

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** Only an undone transaction's values were noted as wrong.
- **Fix.** So are the numbers of one that is recast.
- **Test.** `StaleSavesTest.aNumberThatWasRecastAsAnAddWasWrongToo`.
