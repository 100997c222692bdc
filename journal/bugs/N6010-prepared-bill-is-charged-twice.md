# A prepared bill was charged twice after both were restored

- **Found by:** An outside check of the last fixes, by a model.
- **How it showed:** The bill's transaction was prepared in the database's backup. After both restores it was committed again, and charged again unasked.
- **Cause:** [N5702](N5702-both-restored-charges-twice.md)'s fix looked at the inbox when the reader changed, and a prepared transaction's entries are not visible there.
- **Fix:** A new reader also stores the transactions that are prepared, and their bills are asked about.
- **The same elsewhere:** A dump that is loaded into the same running server has that server's start, so the installation now also knows its own file. And a copy from before the first adapter counted as unread, which nothing proves.
- **It costs** decisions about waiting bills if PostgreSQL restarts between the installation and the first adapter, or if a `VACUUM FULL` of the schema comes just before a restore or a take-over.
- **Tests:** `RereadingTest.soIsOneThatIsPreparedAndCommitsLater` and `soIsOneInACopyOnTheSameServer`.
