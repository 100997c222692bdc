# On 0.3.0's history, a handler that was edited in place was replayed with its new logic

- **Found by:** An outside check of an ageing cluster, by a model.
- **How it showed:** An edit that changes only cases which the record does not show gave 45 for 30, unasked.
- **Cause:** That release kept no copy of its code, so a later one stood in if it reproduced the record. Nothing on record tells such an edit from no edit.
- **Fix:** Before a stand-in meets other values, a person is asked (`code-unkept`). `run` answers for a group, and a patch from and to the same version for all its actions, in later repairs too. Edits, queries, and actions of the jars that were loaded at the upgrade are not asked about.
- **Test:** `EditedHandlerTest`, from `anEditThatTheRecordCannotShowIsNotReplayedUnasked` on.
- **Cost:** Whoever changed any jar under 0.3.0, or at the upgrade, is asked until that history has expired, though they may never have edited a version. With `run`, a chain takes one order for each link. A patch takes one for each handler, but only for a version that is still active.
