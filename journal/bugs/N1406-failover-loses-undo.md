# N1406

A failover lost an undo, and the adapter went on.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** Outcomes were handed in ahead of the last reported entry, which alone was checked.
- **Fix.** Outcomes carry the journal's last entry, and an adapter that misses it stops and says so. The undo is not made again, and the repair still says `compensated`.
- **Test.** `LifecycleTest.anUndoThatIsLostBeforeItIsReportedIsMissed`. `OpenBugsTest.norIsOneThatTheDatabaseHasLost` shows the rest.
