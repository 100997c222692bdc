# K128: a payment or void that only a lost repair had sent was named nowhere

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** After a restore to before a revocation, its void stood, and nothing named it. The same held after a partition's resume, if a reinstatement had followed.
- **Cause:** Only the lost part of the outbox knew of it.
- **Fix:** Each move of a repair already waits for the coordinator's grant. A line that names it now goes with the claim (`MoveNotes`), and is stored before the grant (`MoveCopies`). The question about a loss lists those of the lost repairs. A restore saves them from the later coordinator in the backup.
- **A wrong guess:** A copy in a second group had been turned down, at a commit for every effect. With permits it adds no round trip, but for a person's `send`.
- **Cost:** A line for each move in the coordinator's log and store, until its history expires. A partition gets at most 512 moves copied in one round trip. The effect on speed was not measured.
- **Test:** `LostMovesTest`, of which the resume was seen to fail. The simulator's `LostRevisions` now demands each effect's name, and not only the repair's.
- **Why no more is possible:** If the partition and the coordinator both lose a move, and no backup has it, all stores are as if it had never left. `RestoredOrdersTest.aVoidThatOnlyALostRepairHadSentIsAskedAbout` is expected to fail.
- **Narrowed:** The copies of moves are among the coordinator's pages, which partitions keep. So a resume of the partition and the coordinator together no longer loses them (`LostMovesTest.alsoIfTheCoordinatorLosesItToo`). It takes the loss of the pages' keepers too, or a restore.
- **Argued, and not built: no step leaves before the backup has its copy.** That closes the last two seconds before a restore, and costs each round of refunds about as much. But all refunds would then stop while the backup's store is away, and a cluster with no backup gains nothing.
  Nor would it spare the operator any work. The live payments of those two seconds are just as unknown, so the receivers' records of that time must be compared anyway.
- **Status.** A limit, with [its proof](../ask-what-the-receiver-holds.md#what-cannot-be-done).
