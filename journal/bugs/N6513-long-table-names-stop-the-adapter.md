# Two sending tables with long names stopped the adapter

- **Found by:** An outside check of attached databases, by a model.
- **How it showed:** It was a lead. A transaction that inserted one key for one customer in two tables, whose names shared 50 characters, could never be recorded.
- **Cause:** A call's name has only that much of its table's.
- **Fix:** A longer name gets an alias with the table's id. It is stored with the transaction, so the calls that 0.7.0 made keep their names.
- **Test:** `UnsentRowsTest.tablesWhoseLongNamesBeginAlikeSendRowsWithOneKey`.
