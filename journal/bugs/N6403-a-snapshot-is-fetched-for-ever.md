# N6403: A replica on a tight disk fetched the same snapshot for ever

- **Found by** an outside check of limits, by a model. Three replicas took turns to fetch 40 MB and throw it away, and none gave up its old files.
- **Cause.** A fetch that ran out of room remembered only its downloads as its need. It also copies the replica's own history. So the need seemed to fit, and it was let in again.
- **Fix.** The need includes all that the disk has lost since the fetch began.
- **What failed.** Counting what discarding it freed. The folder that is being built still links to those files then, so the script failed as before.
- **Test.** `FetchRoomTest.whatABuildCopiesOfItsOwnCountsToo`, seen to fail.
