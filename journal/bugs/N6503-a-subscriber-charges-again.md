# After a move by logical replication, every bill since the copy was charged again

- **Found by:** An outside check of attached databases, by a model.
- **How it showed:** A copy subscribed to all tables, and the adapter was then pointed at it. Two cards were charged twice, unasked.
- **Cause:** The capture fires for replicas too, so the subscriber recorded each row itself, beside the publisher's entry for it.
- **Fix:** The capture records nothing in a worker whose subscription brings the inbox. That covers the first copy of the tables too. Other subscriptions are recorded as before.
- **Not chosen:** Asking about the inbox when its file differs. A subscriber that began as a physical copy has the same file, and each add would still be in the journal twice.
- **Cost:** One more comparison of a setting for each captured row.
- **Test:** `SubscribersTest`.
