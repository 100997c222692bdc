# Orders and take-backs missed a call that a replay had moved

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** `stop`, `reopen`, `undo` and `amend` ended as done, and changed nothing.
- **Cause:** A verdict names a position, and was looked for only at the one that the call has now. Two fixes of this release caused it together.
- **Fix:** A verdict visits every position that its call has had, and the judge reads those of all of them.
- **Test:** `CallOrderTest.aRulingIsTakenBackWhereverItsCallHasMoved`.
- **Without the fix:** The test fails if a verdict visits only one position. It passes if the judge reads only one, which `CallOrderTest.aRulingOnAPlanFollowsItsCallWhenThePlanMovesThatAgain` catches.
