# A repair did not say that it reached into expired history

- **Found by:** The simulator.
- **How it showed:** A reinstatement was ordered while the stop of an earlier one was still to be carried out. It brought nothing back that had expired, and did not say so.
- **Cause:** That was worked out only when the order was given, and then no revocation was in force.
- **Fix:** It is worked out again when the repair ends. A revocation also says so if it covers decisions about expired actions.
- **Test:** `lab simulate`, whose oracle goes by that report.
