# K217: the backup gave webhooks' secrets away

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** Their URLs and signing secrets were in the coordinator's store in the clear.
- **Cause:** Nothing stored was encrypted.
- **Fix:** Nodes seal both with a key that comes from `peers.secret`. Those of 0.5.0 stay as they are until they are added anew.
- **Test:** `RestoreTest.theBackupHasNoWebhooksSecrets`, on real nodes.
- **Also:** Plain `http://` is refused off loopback (`ObjectStoreTest.soIsPlainHttpToAnotherMachine`). `unencrypted+http://` keeps a backup readable whose store has no TLS.
