# N2124: A refused deployment let a halted one go on

- **Found by.** An outside check of the tools for nodes, by a model, from reading.
- **Cause.** The check of a proposal replaced the rollout's progress, which names the node that its restart had killed.
- **Fix.** That progress is kept beside the proposal's.
- **Test.** `RestartPlannerTest.aNodeThatItsRestartHasKilledEndsTheRollout`.
