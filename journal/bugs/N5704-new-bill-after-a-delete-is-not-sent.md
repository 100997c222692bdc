# A new bill is not sent if its transaction has deleted one in another partition

- **Found by:** A second outside check of attached databases, by a model.
- **How it showed:** One transaction deletes a bill in `north`, and inserts another customer's in `south`. That one awaits a decision as `+unsent`. 0.7.0 sends it.
- **Cause:** N5309's fix. `SendWatch.departures` lasts until the next insert in that table, across statements, and compares no values.
- **Fix:** None yet. A move can change any value, so comparing values proves nothing, and a wrong guess charges twice.
- **Test:** `SendsTest.aNewBillIsSentThoughAnotherWasDeletedInAnotherPartition`, an expected failure.
