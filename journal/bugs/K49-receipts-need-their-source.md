# After any repair, a write that cited an older receipt needed that receipt's source

**Found.** A known issue, which an outside check with 50 services, by a model, showed to hold even after an empty repair.

**Cause.** A partition drops a repair's notices when the repair is done. It then checked every older receipt with its source, whether or not
any notice had come.

**Fix.** A leader remembers the last epoch that told it of a change to each table. A covered receipt of a table that no later epoch has told
of needs no check. That can stay in memory, since a new leader covers only reads that come after its own first check.

**Test.** `OutagesTest.aRepairThatLeftATableAloneLetsItsReceiptsBeCitedWhileTheirSourceIsDown`.

**Cost, and what is left.** After a repair that changed any row of the table, or a change of leader, the source is still asked. Going by row
would mean keeping every repair's notices for a receipt's 24 hours, and was not tried. The test after that one is expected to fail.
