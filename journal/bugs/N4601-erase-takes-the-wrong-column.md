# N4601: `erase --file` erases the wrong customers

- **Found by** an outside check of the clients and commands, by a model.
- **Cause.** `KeyFile` took the cell at the key's place. It neither counted a line's cells nor looked for a second header.
- **Fix.** Both are refused with their line. See [one reader for files](../one-reader-for-files.md).
- **Test.** `KeyFileTest.aLineThatCouldEraseSomebodyElseIsRefused`.
