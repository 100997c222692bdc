# A redo in the caller's partition brought back a call that had been undone

- **Found by:** An outside check of the core, by a model.
- **How it showed:** One revocation made a new charge, which an amendment undid. Another added a call before it. The caller lost both in a resume. After the redo the customer owed 105 for 5.
- **Cause:** The redo ran the parent once, under both revocations, so its calls got other places. The callee took them for new ones.
- **Fix:** A new call that has the [name](N407-order-misses-a-renumbered-call.md) of a published one is that call, moved. It keeps its rulings, ids and serial numbers.
- **Test:** `CallOrderTest.aCallStaysUndoneThoughItsCallerLosesThePlaceThatItGaveIt`.
- **Cost:** One probe of the index for each new call.
