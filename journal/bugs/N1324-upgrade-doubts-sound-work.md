# N1324: after an upgrade from 0.3.0, sound work awaited maybe-slipped

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** Widening an old revocation asked about all the work of the ten minutes before it.
- **Cause:** An order without positions was treated like a lost one.
- **Fix:** A later order takes the moment that the first one went by.
- **Test:** `EarlierRevocationTest.wideningOneDoubtsNoSoundWork`.
