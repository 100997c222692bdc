# N4703: Lines of a holdings file that disagree refund twice

- **Found by** an outside check of public bug reports, by a model.
- **Cause.** `HoldsInput.ofKind` passed over a `null` line if its reference had another.
- **Fix.** `Holdings.Agreement` refuses that, and one key for two things. See [one reader for files](../one-reader-for-files.md).
- **Test.** `HoldingsFileTest.soAreJoinedExportsThatDisagree`, and `StatementsTest.oneThatSaysBothThatAChargeStandsAndThatNothingDoesIsRefused`.
