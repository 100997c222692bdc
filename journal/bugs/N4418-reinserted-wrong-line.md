# A wrong line that was deleted and inserted again was called explained

- **Found by:** An outside check of rules, by a model.
- **How it showed:** After the usual `keep` the line had the agent's 300, and the card 600 for 200.
- **Cause:** No insert counted as overwriting, and one explained total named the whole transaction.
- **Fix:** An insert counts as overwriting each column in which its transaction deleted a wrong cell, under any key, unless a rule explains it. And a transaction with a value that its rule does not give is never `+explained`. That moves an order with one discounted line into a group that is looked at. Actions that 0.7.0 recorded keep their questions, since a keep covers the text.
- **Test:** `ExplainedTest.aWrongValueThatIsDeletedAndInsertedAgainIsLookedAt` and `oneValueThatItsRuleDoesNotGiveKeepsATransactionOutOfTheExplained`.
