# K172: Known issues had no tests, and closed bugs read as open

- **Found by.** A model's reading of the journal.
- **Cause.** A fix changed its test, and not the older entries that named it.
- **Fix.** The names of all tests in this folder and in the known issues were compared with the source. Each entry that said "open" of a test that passes now says when it was closed. Older entries still name tests that have since been renamed.
- **Test.** None.
