# Answering a plan's questions with `replace` filled the heap

- **Found by:** An outside check of suspected bugs, by a model.
- **How it showed:** Nodes exited after about 6,000 edits of 10 KB.
- **Cause:** Each verdict held a whole input, and all were in the plan's one record.
- **Fix:** A verdict holds only its changes, and each order has a page of its own. See [the log of rulings](../log-of-rulings.md).
- **Test:** `RepeatedOrdersTest.aPlanDoesNotGrowWithTheInputsThatItsAnswersChange`.
