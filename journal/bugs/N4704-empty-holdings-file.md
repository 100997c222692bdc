# N4704: `decision holds` takes an empty file, and refunds twice

- **Found by** an outside check of public bug reports, by a model.
- **Cause.** The header was checked only if there was a line.
- **Fix.** A file that lists nothing is refused. See [one reader for files](../one-reader-for-files.md).
- **Test.** `HoldingsFileTest.whatAFailedExportLeavesIsRefused`.
