# A revoked agent's decisions survived

- **Found by:** An outside check of the known issues, by a model.
- **How it showed:** Its `replace` with 999999 stayed, and could not be reopened.
- **Cause:** A revocation covered only requests.
- **Fix:** A repair that changes a principal's revocations reviews the orders that it gave, and each entry of the log is marked while one covers it. See [the log of rulings](../log-of-rulings.md).
- **Test:** `RepeatedOrdersTest.anAgentsDecisionsComeAndGoWithItsRequests` and `anOperatorsAmendmentsAreRevokedWithIt_andComeBackIfThatIsStopped`.
- **Also:** An order's time is the coordinator's.
