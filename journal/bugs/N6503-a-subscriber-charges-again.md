# After a move by logical replication, every bill since the copy was charged again

- **Found by:** An outside check of attached databases, by a model.
- **How it showed:** A copy subscribed to all tables, and the adapter was then pointed at it. Two cards were charged twice, unasked.
- **Cause:** The capture fires for replicas too, so the subscriber recorded each row itself, beside the publisher's entry for it.
- **Fix:** The capture records nothing in a subscription's worker, if any subscription brings the inbox. That covers the first copy of the tables too. Other subscribers record as before.
- **The first fix** asked only about the worker's own subscription. A second check shared the tables out among two, and was charged twice again (N6703).
- **Left:** Rows that arrive before the inbox's subscription exists are recorded twice. Until then the database looks like any other subscriber.
- **Not chosen:** Asking about the inbox when its file differs. A subscriber that began as a physical copy has the same file, and each add would still be in the journal twice.
- **Cost:** One more comparison of a setting for each captured row.
- **Test:** `SubscribersTest`.
