# On 0.3.0's history, a handler that was edited in place is replayed with its new logic

- **Found by:** An outside check of an ageing cluster, by a model.
- **How it showed:** An edit that changes only cases which the record does not show gave 45 for 30, unasked.
- **Cause:** That release kept no copy of its code, so a later one stands in if it reproduces the record.
- **Fix:** None. It is open.
- **Test:** `EditedHandlerTest.anEditThatTheRecordCannotShowIsNotReplayedUnasked`, which is expected to fail.
- **Also:** Nothing on record tells such an edit from no edit. The only remedy is to ask about every replay of that history, which was not built.
