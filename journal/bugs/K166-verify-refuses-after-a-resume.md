# K166: after a resume of the coordinator, verify called no repair wrong

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** A forged cell led to a refusal, and to no report.
- **Cause:** Any resume excused any difference.
- **Fix:** A difference is excused only if some retained revision is by a repair whose orders are lost, or by a redo.
- **Test:** `RepairVerifierTest.aWrongCellIsReportedAfterAResumeOfTheCoordinator`.
- **Then:** It leaves out the keys that those repairs have reached, and replays again. If the rest is right, the report is `incomplete`. A wrong cell among right actions is reported, since no order explains it (`alsoIfALostOrderHasChangedActions`, which failed before).
- **What no fix removes:** A wrongly undone action and one that a lost order undid are stored alike, and a lost patch can explain any action's results. So those keys are not judged, and a wrong action elsewhere still gets no report. A wrong cell in those keys could be told from their records, but is not (`onlyWhatALostAmendmentHasReachedIsLeftOut`).
- **Narrowed:** Orders are now written ahead, in the coordinator's pages. After a resume of the coordinator nothing is left out, and a forged cell in an amended key is `wrong` (`aResumeOfTheCoordinatorAloneHidesNoWrongCell`). The limit holds only where every copy of a page is lost too.
  Checking those keys' rows against their own records was not built. It would turn some reports from `incomplete` to `wrong`, and could make none `verified`.
- **Status.** A limit, with [its proof](../ask-what-the-receiver-holds.md#what-cannot-be-done).
