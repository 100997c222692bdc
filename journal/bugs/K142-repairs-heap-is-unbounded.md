# K142: A repair's heap is not wholly bounded

**Found** by a model that read the journal. No run has shown it since N42.

**Cause.** `RemoteValues` keeps an entry for each changed remote cell that was read, and a key's draft one for each row that its scans have passed. The heap's shares are limits that add up to about all of it. Single answers that wait for their sockets, which the same entry named, are counted by now (`Unsent`).

**Fix.** Past a share of the heap, `RemoteLog` saves the oldest cells in the epoch's part of the store, and takes their assignments out of the log in the same batch. A cell leaves the heap only once that batch has committed, and if it has not changed since. So a worker that misses it in the heap finds it in the store. The simulator's tiny caches move nearly every cell.

**Test.** `RemoteLogTest`. Its first case replaces the expected failure in `RemoteValuesTest`, with the same cells and assertion.

**Cost.** Once a cell has been moved, each read of a remote cell that is not in the heap asks the store. That was not measured.

**Not done.** A cell of which hundreds of things are said stays in the heap, with an entry for each. The entries for scanned rows and the sum of the shares are as they were. No run has shown any of these.
