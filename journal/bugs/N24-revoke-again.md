# A repeated revocation did nothing

- **Found by:** Outside checks of history and of the rulings, by models.
- **How it showed:** `revoke` answered `done` with an old repair that had been reinstated.
- **Cause:** Only the latest reinstatement was looked at, and a discarded one hid the earlier.
- **Fix:** An order is a repeat only while the earlier repair is open, or its revocations are in force and have no end.
- **Test:** `RepeatedOrdersTest.aRevocationThatWasReinstatedIsGivenAnew`.
