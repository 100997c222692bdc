# A new bill was not sent if its transaction had deleted one in another partition

- **Found by:** A second outside check of attached databases, by a model.
- **How it showed:** One transaction deleted a bill in `north`, and inserted another customer's in `south`. That one awaited a decision as `+unsent`. 0.7.0 sent it.
- **Cause:** N5309's fix took the next insert for a move's second half, across statements.
- **Fix:** The trigger records the number of the command behind each insert and delete, and a move's halves have the same. Comparing values proves nothing, since a move can change any.
- **What it leaves:** A tuple that one transaction writes twice shows neither command's number. So the bill is still asked about if the deleted row was last written by that transaction or a younger one, or if a trigger changes the new row before it is captured.
- **Test:** `SendsTest.aNewBillIsSentThoughAnotherWasDeletedInAnotherPartition`.
