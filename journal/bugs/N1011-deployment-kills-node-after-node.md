# N1011: A deployment that killed a node went on to the next

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** A mistyped setting in each machine's file left three of five nodes dead.
- **Cause.** The check used the last file that had parsed, and the planner passed over a dead node even if its restart had ended it.
- **Fix.** The check reads the file on disk. A rollout waits for the node whose turn it is, until that is back or removed.
- **Test.** `RestartPlannerTest.aNodeThatItsRestartHasKilledEndsTheRollout`.
