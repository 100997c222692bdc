# A node whose log was on its hung disk said for good that it led

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** Requests to it hung, `/health/groups/N` answered 200 beside the true leader, and `revoke` took 35 s.
- **Cause.** Lines were written by the thread that logged them. Stepping down logs one, on the links' only event loop.
- **Fix.** One thread writes the log from a queue, which drops lines when it is full. An exit waits up to 8 s for it.
- **Test.** `LogsTest.anOutputThatTakesNothingHoldsUpNoThread`.
- **Costs.** SIGKILL can lose the last lines. A burst of over 3,000 lines that the output cannot keep up with loses those below a warning.
