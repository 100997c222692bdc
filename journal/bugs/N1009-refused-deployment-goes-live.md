# N1009: A refused deployment went live at the next restarts

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** `deploy` exited 1, since one machine lacked a token. The other nodes ran it after their next restarts.
- **Cause.** Each node saved a deployment as soon as its own check passed.
- **Fix.** A deployment is a proposal until every live node has checked it, and nodes save it only after that. One refusal ends it.
- **Test.** `RolloutTest.aNodeDoesNotStartWithWhatItHasOnlyChecked` and `RestartPlannerTest.andOneRefusalEndsItForGood`.
