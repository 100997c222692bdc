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

**Cost.** Up to 256 KB for a leader that has had notices. The source is still asked after a change of the citing leader, since an older receipt may be from a history that a
restore has forgotten, and for more and more rows as repairs fill the slots.

## An election, and then an outage (K160)

The outside check's script kills two of the source's nodes one after the other, and failed in two of six runs.

**Cause.** The source's new leader may come from a copy that lacks the write which the receipt shows, and the receipt named no batch.

**Fix.** It now names one. A new leader's first message already lists its predecessors' last batches, so the reader can tell. It keeps its coverage unless the source has lost something that it had heard.

**Cost.** A few bytes in each receipt. One from release 0.5.0 is checked with its source, as before.

**Test.** `OutagesTest.alsoIfItsSourceHadGotANewLeader`, which was an expected failure. `ForgottenReceiptTest` guards the other side.
The script still failed in one of three runs, on a busy machine. That run was not traced, and may be the case below.

**Open: a new leader of the citing partition** (`alsoIfTheCitingPartitionHad`). Take a receipt from a batch later than the last that it has heard of. After an election that receipt is right. After a restore of the whole cluster it is
[from a forgotten history](N15-receipts-from-a-forgotten-history.md). The partition's store is the same in both, so only the source can tell. Older receipts could pass if coverage were stored with each notice, which was not built.
