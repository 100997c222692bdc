# K142: A repair's heap is not wholly bounded

**Found** by a model that read the journal. No run has shown it since N42.

**Cause.** `RemoteValues` keeps an entry for each changed remote cell that was read, and a key's draft one for each row that its scans have passed. The heap's shares are limits that add up to about all of it. Single answers that wait for their sockets, which the same entry named, are counted by now (`Unsent`).

**Fix.** None was tried. An entry cannot simply be dropped, since no entry means that the cell is unchanged. Workers read the entries while the partition's thread changes them, so they would need a stored form with the same guarantee.

**Test.** `RemoteValuesTest.theChangedCellsOfALargeRepairAreNotAllKeptInTheHeap`, expected to fail.
