# A revoked agent's price came back in a later repair

- **Found by:** An outside check of the engine, by a model.
- **How it showed:** An action that came into doubt went back to its first run, and that was charged again.
- **Cause:** The search for its last run passed over the replay behind a `fixed-by-hand` question, and over the withdrawal of a call.
- **Fix:** That replay counts. A call that is withdrawn and then made with another input has no earlier run (`PastRuns`).
- **Test:** `OrdersAddUpTest.aCallThatIsMadeAnewBringsNoRevokedPriceBack` and `aQuestionKeepsTheReplayBehindAnEarlierOne`.
