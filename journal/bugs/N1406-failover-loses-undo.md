# N1406

A failover lost an undo, and the adapter went on.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** Outcomes were handed in ahead of the last reported entry, which alone was checked.
- **Fix.** Outcomes carry the journal's last entry, and an adapter that misses it stops and says so. First it looks up each undo that was confirmed since. One that is gone is reported as failed, and awaits a decision.
- **Test.** `LifecycleTest.anUndoThatIsLostBeforeItIsReportedIsMissed`, and `StatusTest.norIsOneThatTheDatabaseHasLost`.
- **Undos that 0.5.0 made** have no place on record, so after a loss [each of its repairs is asked about](../doubts-in-attached-databases.md#undos-of-release-050) (`StatusTest.soIsALostUndoThatRelease050Made`).
