# A bill that moved to another partition was sent again

- **Found by:** The first was a lead of an outside check of rules, by a model. The second was found by reading the fix of N4404.
- **How it showed:** An update of its partition key charged the card a second time. So could a rewrite of the table amid a transaction, once rows were followed by their tuples.
- **Cause:** PostgreSQL shows such an update as a delete and an insert. A rewrite gives an old row the tuple that a new one had.
- **Fix:** Neither can be told from a new row, so both await a decision as `+unsent` (`SendWatch`).
- **Test:** `SendsTest.soIsOneThatMayOnlyHaveMovedFromAnotherPartition`. The first guard against a rewrite was too narrow: see [N5304](N5304-rewrite-drops-a-new-bill.md).
