# After any repair, a write that cited an older receipt needed that receipt's source

**Found.** A known issue, which an outside check with 50 services, by a model, showed to hold even after an empty repair.

**Cause.** A partition drops a repair's notices when the repair is done. It then checked every older receipt with its source, whether or not
any notice had come.

**Fix.** A leader remembers the last epoch that told it of a change to each table. A covered receipt of a table that no later epoch has told
of needs no check. That can stay in memory, since a new leader covers only reads that come after its own first check.

**Test.** `OutagesTest.aRepairThatLeftATableAloneLetsItsReceiptsBeCitedWhileTheirSourceIsDown`.

**By row.** That first fix went by table, so one repaired row still made all others need their source. So did a notice that was forgotten during a long
repair. Both marks are now kept by a hash of the row, in 16,384 slots, and never above their table's (`RowMarks`). A collision costs only a check.
The next two tests show it.

**Cost.** Up to 256 KB for a leader that has had notices. The source is still asked after a change of either leader, since an older receipt may be from a history that a
restore has forgotten, and for more and more rows as repairs fill the slots.

**Still open: an election, and then an outage.** The outside check's script kills two of the source's nodes one after the other, and failed in two of six runs. It passed each time with both stopped first.
`OutagesTest.alsoIfItsSourceHadGotANewLeader`, which is expected to fail, shows that an election in between is enough.

Take a receipt from the old leader's last second. In one history the new leader has all that the old one committed. In the other it was restored or resumed from a copy that lacks the write which the receipt shows.
The reader has heard nothing of that write in either, and the receipt names no batch. So only the source can tell, and accepting the receipt unasked would bring [N15](N15-receipts-from-a-forgotten-history.md) back.
A fix needs receipts that name their leader and batch, which is a new stored format, and each new leader's ancestry at every peer. It would still not cover a new leader of the citing partition. The write is refused retryably, and nothing is wrong, so it was not built.
