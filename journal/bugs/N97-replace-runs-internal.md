# An agent ran an `internal` handler through `replace`

- **Found by:** An outside check of suspected bugs, by a model.
- **How it showed:** It paid 999999 through a handler that refused its calls.
- **Cause:** The check of a replacement never looked at the active release.
- **Fix:** An agent's `replace` and `run` need a handler that clients can call today.
- **Test:** `RepeatedOrdersTest.anAgentReplacesNoInputOfAHandlerThatIsNowInternal`.
