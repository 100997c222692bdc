# N2030: A repair of wide readers fills the heap

Found on real nodes in an outside check of the fixes of N1101 to N1120, by a model.

**Cause.** A job kept a boxed hash for each cell that it had read, outside its quota.

**Fix.** It keeps a mask for each row, and spends its quota on those.

**Test.** `UsedCellsTest.aJobKeepsOneEntryForAWideRow`.
