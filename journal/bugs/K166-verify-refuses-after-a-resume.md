# K166: after a resume of the coordinator, verify called no repair wrong

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** A forged cell led to a refusal, and to no report.
- **Cause:** Any resume excused any difference.
- **Fix:** A difference is excused only if some retained revision is by a repair whose orders are lost, or by a redo.
- **Test:** `RepairVerifierTest.aWrongCellIsReportedAfterAResumeOfTheCoordinator`.
- **Open:** In that case it still refuses (`alsoIfALostOrderHasChangedActions`). A wrongly undone action and one that a lost order undid are stored alike. Differences that no order could explain are not told apart.
