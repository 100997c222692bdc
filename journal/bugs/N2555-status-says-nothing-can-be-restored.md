# N2555: backup status said that nothing could be restored, though something could

- **Found by** reading, by a model.
- **Cause:** It lists only times that all groups have uploaded. After a restore, a group that has not goes back to the earlier incarnation.
- **Fix:** The sentence now says only what is known, and points to `backup check`. There is no test of that wording.
- **A lead that was none:** `MoveCopies.expireBefore` cannot clear a restore's moves. They are queued for listing when the leader starts, and nothing expires while that queue has any.
