# A revoked agent's price came back in a later repair

- **Found by:** An outside check of the engine, by a model.
- **How it showed:** An action that came into doubt went back to its first run, and that was charged again.
- **Cause:** The search for its last run passed over the replay behind a `fixed-by-hand` question, and over the withdrawal of a call.
- **Fix:** That replay counts. A call that is withdrawn and then made with another input has no earlier run (`PastRuns`).
- **Since:** Kept runs became pure in 0.5.0, and the second script failed again. [K203](K203-a-revoked-value-returns.md) has today's fix.
- **Test:** `OrdersAddUpTest.aCallThatIsMadeAnewBringsNoRevokedPriceBack` and `aQuestionKeepsTheReplayBehindAnEarlierOne`.
