# A taken-back value stays in a run that a later repair made on it

- **Found by:** An outside check of the fixes, by a model.
- **How it shows:** A price is amended to 999998 behind a bot's later one. The bot is revoked, so the charge runs on 999998, and reinstated, so it is in doubt and keeps that run. When the amendment is taken back, 999998 stays.
- **Cause:** The taken-back repair never touched the action, and its take-back changes nothing that the action reads today. So nothing visits it, and its record does not say where the value came from.
- **Still open.** Each value that a replay reads would have to name the ruling behind it, through calls and look-ups. To rework every action in doubt on today's values instead would bring back [revoked prices](N182-reopen-brings-price-back.md). The action is asked about, and `replace` or `undo` mends it.
- **Test:** `TakenBackOrdersTest.aRunOnAReopenedAmendmentsValueEnds_thoughThatWasHiddenBeforeAndIsNow`, which is expected to fail.

**Closed by 0.5.0.** The test passes, and is no longer an expected failure.
