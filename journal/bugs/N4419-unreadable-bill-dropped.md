# A bill that could not be read was dropped unasked

- **Found by:** An outside check of rules, by a model.
- **How it showed:** A character that Unicode lacks, or a row too large for the adapter, gave no call and no decision.
- **Cause:** Such an entry makes no edit, and sends were found among the edits.
- **Fix:** The commit notes the table, and its action awaits a decision as `+unsent`. The row stays in `unpick.unread`.
- **Test:** `SendsTest.aBillThatCannotBeReadIsAskedAbout`.
