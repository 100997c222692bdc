# K159: The mirror ended if a column's type had to change under a view

- **Found by** a reading of the manual and the journal, by a model.
- **Cause.** PostgreSQL refuses that change.
- **Fix.** That service waits, names the view, and goes on once it is dropped. The other services go on meanwhile.
- **Test.** `MirrorRestoreTest.aViewThatKeepsAColumnFromItsTypeIsWaitedFor_andHoldsUpNoOtherService`.
- **Cost and limits.** No mirror can keep the view: a view's columns never change type, and `not flag` means nothing for a text. The limits of N564 and N803 stay. Those rows are refused and named.
