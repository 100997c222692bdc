# An order about a withdrawn fact made a later reopening lose it

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A payment of 999 was gone, though only a revocation of its price stood.
- **Cause:** The revisions of that order and of its reopening repeated the withdrawal. They were not void, so the call came back as a new one.
- **Fix:** A withdrawal counts only for the repair that made it.
- **Test:** `TakenBackOrdersTest.aWithdrawalThatIsTakenBackMakesNoNewCallOfAFact`.
- **Without the fix:** With every withdrawal counted, the test finds 0 owed for 999.
