# A statement that changed its principal from row to row was recorded under the last name

- **Found by:** It was a known issue of 0.7.0.
- **How it showed:** A clerk's write was undone with the agent's.
- **Cause:** PostgreSQL fires a row's trigger when the statement has ended.
- **Fix:** It evaluates the trigger's condition as each row is written. In an installation with pools that condition notes the name, and refuses a second one, as between statements. It calls a function only when the name is new.
- **Left:** An upgrade locks no table, so an earlier installation gets the condition from its next `attach install`.
- **Test:** `NamesTest.aStatementThatChangesItsNameFromRowToRowIsRefused`.
