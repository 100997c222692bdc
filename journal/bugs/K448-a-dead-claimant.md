# K448: A cluster that died inside its claim kept others out of an empty backup place

**Found** by reading [the design of claims](../late-and-damaged-objects.md#the-rest), by a model.

**How it showed.** The next cluster uploaded nothing, and `status` said that the place held another cluster's data, which could be restored. It held none.

**The refusal is right.** A claimant that has died looks like one that is slow, and may be about to upload. Two clusters' objects in one place would spoil both backups. Had it died two seconds later, it would have owned the place.

| Argued, and not built | Why not |
|---|---|
| Rounds, as in Paxos, so that a later claim overrides one that has not ended | A claim that has been accepted must still be adopted, dead or not. The gap from there to the first upload is the longer part |
| A claim lapses after some minutes with no upload | A paused node's late upload would land among the new owner's objects |
| Each cluster uploads under its own prefix, and claims afterwards | Release 0.7.0 must find the objects where they are |

**Fixed** is the message. It says that the other cluster has uploaded nothing, and what to delete if it is gone.

**Test.** `UntrustedPlaceTest.aClusterThatDiedInsideItsClaimIsNamed_andWhatToDoAboutItWorks`.
