# N2090: One machine's edit withdrew a deployment for all

- **Found by.** An outside check of the fixes, by a model.
- **How it showed, and cause.** A node with a new disk then paid through the provider from before it.
- **Fix.** The planner withdraws a deployment only once every live node's own files have replaced it.
- **Test.** `RestartPlannerTest.aRolloutIsWithdrawnOnlyOnceNoNodeRunsIt`.
