# N1317: one stalled https upload stopped the backup

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** The lag grew for as long as the connection lived.
- **Cause:** The client's time limit closes the socket, which over TLS waits for the blocked write.
- **Fix:** Each upload has its own thread, which is left behind at the limit.
- **Test:** `StalledUploadTest`.
