# K109: a reinstated action ran without the lost write that it had read

- **Found by** the simulator.
- **How it showed:** It was replayed on the older value, and nobody was asked.
- **Cause:** Only a redo knew of the loss, and it passes over cancelled actions.
- **Fix:** Partitions keep each redo's losses until they expire (`RedoneLosses`). An action that comes back is checked against those that came while it was cancelled.
- **Test:** `LostWorkTest.oneThatWasUndoneDuringTheRedoIsAskedAboutWhenItIsReinstated`, which was an expected failure.
