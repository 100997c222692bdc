# N1301: another or an emptied cluster took the backup over

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** `restore` exited 0 with another cluster's rows, or none. The stranger had been resumed, had another incarnation, or began together with the owner.
- **Cause:** Each group judged ownership by its own head, read once, in its own incarnation, and any later lineage passed.
- **Fix:** The object `owner` holds the coordinator's first commit time. It is put only if absent, and read before each round (`Ownership`). Nodes learn that time from the coordinator's node. In a place without it, the heads of all incarnations say whose it is.
- **Test:** `UntrustedPlaceTest.aStrangerUploadsNothing_thoughResumedOrOfAnotherIncarnation`, `aClaimKeepsOthersOutBeforeAnythingIsUploaded`.
- **Cost and limits:** One more request for each node and round. A node that starts while the coordinator is away uploads nothing until that returns. A cluster whose coordinator was started empty needs a new place. Claims by group were turned down, since two clusters could each win some.
