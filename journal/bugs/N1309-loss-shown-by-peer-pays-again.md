# N1309: a loss that only a peer showed put nothing in doubt

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** A group that was started empty charged a backlog again, and one from a disk snapshot sent its unfinished effects again.
- **Cause:** Only a resume told the outbox and the inbox.
- **Fix:** `Recovery.raise` does, for every loss.
- **Test:** `DoubtPassesOnTest.norDoesAnUnfinishedEffect_ifOnlyAPeerShowsTheLoss`, and the test of N1308.
- **Cost and limits:** An effect that is due before any peer has spoken still left, until [the gate](../effect-gate.md).
