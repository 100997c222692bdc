# K168: No undo crosses a renamed enum value, or a time when a table was not recorded

- **Found by** a reading of the manual and the journal, by a model.
- **Cause.** Either ends the table's generation, since Unpick's cells would be stale.
- **Open.** No fix was tried. The cells of the next generation would have to follow an undo in the last.
- **Test.** `OpenBugsTest.anUndoCrossesTheRenamingOfAnEnumsValue`, expected to fail.
