# A mirror that named fewer tables left the others stale

- **Found by.** An outside check of the mirror, by a model.
- **How it showed.** It took the service over, and `current_at` stayed fresh while another table kept a revoked row.
- **Cause.** The cursor and `current_at` are for a whole service, and the layout was overwritten with the new selection.
- **Fix.** As in N74-mirror-keeps-revoked-column.md: what a mirror has made is kept up until it is dropped.
- **Test.** `MirrorTest.aMirrorThatNamesFewerTablesKeepsUpTheOthersUntilTheyAreDropped`.
