# For a minute after an undo, an honest value was rewritten if it equalled the wrong one

- **Found by:** A reading of the journal, by a model.
- **How it showed:** A line that was written as 300 just after the agent's 300 had been undone became 100.
- **Cause:** An undo had only the time of its last change, so a minute stood in for its commit.
- **Fix:** The packer notes the database's time when it first sees an undo, which is after its commit. A transaction that began later cannot have read the wrong value, so its value stands and a person is asked. The minute remains as a bound, for an adapter that dies between the undo and that pack.
- **Cost:** An application that reads a price in one transaction and orders in the next gets `+unexplained` for an order that straddles the undo. `{"as": "rules"}` puts it right.
- **Test:** `RuleTrapsTest.theSameValueInATransactionThatBeginsAfterTheUndoStands_andIsAskedAbout`, which used to move its transaction two minutes on.
