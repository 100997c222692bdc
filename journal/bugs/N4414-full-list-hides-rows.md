# A full list hid rows from another sum

**Found by** an outside check of rules in an attached database, by a model.

**How it showed.** Lines were summed under orders and under items, and one item had 600. An order's right total was `+unexplained`, with nobody revoked.

**Cause.** A child counted as listed before if any of its lists was full, and so was taken for one that had been deleted since.

**Fix.** It counts as listed only if a list has it. Each list is now read once for an entry, and not three times for each row.

**Test.** `UnknownSumsTest.aFullListHidesNoRowFromAnotherSum`.
