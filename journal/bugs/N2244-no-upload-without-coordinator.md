# N2244: a node that restarted while the coordinator was down uploaded nothing

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** A restore lacked all that it had acknowledged since.
- **Cause:** Only the coordinator could tell it which cluster owns the backup.
- **Fix:** The node keeps that in its folder, and uses it after four rounds without an answer.
- **Test:** `LaterOrdersTest.aNodeThatRestartsWhileTheCoordinatorIsDownGoesOnUploading`, on real nodes. With the fix taken out, it waits for that upload until its time is up.
