# K434: A coordinator that is behind takes healthy partitions for absent

- **Found by** a run of the whole peak season, by a model. In 11 of 28 polls the repair listed healthy partitions as absent, up to 525 at once.
- **Cause.** Silence was measured by when the coordinator read a node's word, and [it was seconds behind](../keeping-up-with-reports.md).
- **Fix.** It keeps up. And silence is measured by the arrival of what has been read (`Listening`).
- **Test.** `ManyReportsTest.aCoordinatorThatIsBehindTakesNobodyForAbsent_butStillFindsALostNode`.
