# The question about a top-up vanished when another agent was reinstated

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** Two other agents were revoked, and one was reinstated. The top-up still counted twice, but its question had gone.
- **Cause:** A question stays while its cause is cancelled or smaller. A top-up's cause is larger, so it rested on the counter's value alone.
- **Fix:** It also stays while its cause has moved in the direction of the fix.
- **Test:** `FixByHandTest.aTopUpsQuestionStaysWhileOtherAgentsComeAndGo`.
