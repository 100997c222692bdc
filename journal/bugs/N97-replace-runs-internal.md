# An agent ran an `internal` handler through `replace`

- **Found by:** An outside check of suspected bugs, by a model.
- **How it showed:** It paid 999999 through a handler that refused its calls.
- **Cause:** The check of a replacement never looked at the active release.
- **Fix:** An agent's `replace` and `run` need a handler that clients can call today.
- **Test:** `RepeatedOrdersTest.anAgentReplacesNoInputOfAHandlerThatIsNowInternal`.

## During a deployment

- **Found by:** The same script, in one of three runs of all scripts.
- **How it showed:** A direct call got `forbidden`, and the `replace` a moment later was taken.
- **Cause:** A node refused the call by its loaded jar, while the decision was checked against the active release, which was still the old one. The same check refused, for good, the retry of a call that had been saved before the deployment.
- **Fix:** The node's check is gone. The partition, which made the same one, alone decides, after it has looked for the idempotency key.
- **Test:** `KeptCodeTest.aHandlerIsInternalOnceItsReleaseIsActive_andARetryStillGetsItsAnswer`, which failed without it.
