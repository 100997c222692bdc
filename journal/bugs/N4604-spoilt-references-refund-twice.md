# N4604: `decision holds` takes references that a spreadsheet has spoilt, and refunds twice

- **Found by** an outside check of the clients and commands, by a model.
- **Cause.** References did not go through `KeyCells`, so the true ones counted as not listed.
- **Fix.** They do, in JSON Lines too, and an export's apostrophe is taken off. See [one reader for files](../one-reader-for-files.md).
- **Test.** `HoldingsFileTest.aReferenceThatASpreadsheetHasSpoiltIsRefused`.
