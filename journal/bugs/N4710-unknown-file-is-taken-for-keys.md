# N4710: `erase --file` takes any unknown kind of file for a key on each line

- **Found by** an outside check of public bug reports, by a model.
- **Cause.** `KeyFile` fell back to plain lines for every other ending, and ignored `--key` there.
- **Fix.** Only `.txt` with no `--key` is plain. See [one reader for files](../one-reader-for-files.md).
- **Test.** `KeyFileTest.aFileOfAnUnknownKindIsNotTakenForAKeyOnEachLine`.
