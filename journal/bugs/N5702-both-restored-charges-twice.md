# When Unpick and the database were both restored, a bill was charged twice

- **Found by:** A second outside check of attached databases, by a model.
- **How it showed:** The bill was in the inbox of the database's backup, and had been charged since. Nobody was asked, where 0.7.0 asks. A take-over of the restored database did the same.
- **Cause:** A new reader took the inbox for unread. That holds only if the database has not gone back, which a cluster that is further back cannot see.
- **Fix:** A restore or a failover starts another server. If the reader changes while the inbox has an entry from an earlier start, all of the inbox may have been read. `attach remove` lists it so too.
- **It costs** decisions about bills that were never sent, if PostgreSQL only restarted.
- **It left** three more ways back, which [N6010](N6010-prepared-bill-is-charged-twice.md) has.
- **Test:** `RereadingTest.aBillInARestoredDatabasesInboxIsAskedAbout`.
