# Passing a counter's question on crashed the job

- **Found by:** The simulator (seed 1000850), just after [the rule](K8-hand-fix-counts-twice.md) was added.
- **How it showed:** A `NullPointerException` in each leader that drafted the action.
- **Cause:** A question can stay for another of its action's counters, and then has no read of the one that it was first about.
- **Fix:** It is passed on only for an add that it showed.
- **Test:** `SimulationTest.aQuestionIsPassedOnOnlyForAnAddThatItShowed`.
