# A stopped revocation left its question about a fix by hand

- **Found by:** An outside check of the core, by a model.
- **How it showed:** No value was wrong, but the question stayed, if an earlier repair had changed the same counter.
- **Cause:** A question stays while its counter differs from what its action found, since it may stand for other debts. The earlier repair, which had been answered, supplied the difference.
- **Fix:** A question that a taken-back repair was the first to ask stands only for its own cause. Any other repair that suspected the action has asked with a debt of its own. The oracle had the same rule.
- **Test:** `FixByHandTest.aStopEndsItsQuestionThoughAnEarlierRepairHasMovedTheCounter`.
